"""X6, S1, S14: whoever can only write to etcd can stop a workload, but neither roll it back nor delete it.

A witness's host is down, and has been replaced. Trigger: somebody without the secret writes a record to etcd
that looks like a forced recovery from that old witness, and calls the current ones outdone. Then the host
returns. The control writes nothing. It is right to stop the workload, or to serve on."""
import base64
import json
import time
import urllib.request

from lab import Kv, main, say, until

KEY = "/ccr/workloads/kv"


def etcd(lab, call, **body):
    body = {name: base64.b64encode(text.encode()).decode() for name, text in body.items()}
    url = lab.env["CCR_ETCD"].split(",")[0]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(f"{url}/v3/kv/{call}", json.dumps(body).encode(), 5))


def read(lab):
    return json.loads(base64.b64decode(etcd(lab, "range", key=KEY)["kvs"][0]["value"]))


def witnesses(record):
    return [one for one in record["replicas"] if one["role"] == "witness"]


def forge(lab, old_witness):
    stored = read(lab)
    record = stored["value"]
    record.update(
        outdone=[one["id"] for one in witnesses(record)],
        version=record["version"] + 100,
        term=record["term"] + 100,
        generation=1,
        generation_id=1,
        primary={**record["primary"], "id": 0},
        replicas=[{**old_witness, "boot": 0}],
        lagging=[],
        settled=False,
        floor={"term": 0, "index": 0},
    )
    stored["order"] = f"{record['spec']['id']:016x}-{1:020}-{record['version']:020}"
    etcd(lab, "put", key=KEY, value=json.dumps(stored, separators=(",", ":")))
    etcd(lab, "put", key="/ccr/changed", value='{"format":1,"order":"","value":null}')


def folders(lab, copies):
    return [path for one in copies for path in lab.data(one["host"]).glob(f"*/{one['id']:016x}")]


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    kv = Kv()
    kv("INCRBY", "n", 10)
    old = next(one for one in witnesses(read(lab)["value"]) if one["host"] == "host3")
    lab.kill("host3")
    assert until(lambda: "host3" not in lab.status()["witnesses"], 20) and lab.protected()
    told = kv("INCRBY", "n", 90)
    current = witnesses(read(lab)["value"])
    assert len(folders(lab, current)) == 2
    if trigger:
        forge(lab, old)
    time.sleep(4)
    lab.start("host3")
    time.sleep(20)
    got, state = lab.get(), lab.status()["state"]
    say(lab.ccr("events", "kv", "-n", 12)[1])
    if got != "NO ANSWER" and int(got) < told:
        return (
            f"with two writes to etcd and no secret, the count went from {told} back to {int(got)}; the state"
            f" is {state}, and {len(folders(lab, current))} of the two folders that had {told} are left"
        )


main(scenario, hosts=5)
