"""Somebody who can write to etcd, but lacks the secret, edits a record. The notaries sign it, and he has the
server's private port."""
import base64
import json
import time
import urllib.request

from lab import main, say, until
from obedient_lib import ask, build_probe


def etcd(lab, call, **body):
    body = {k: base64.b64encode(v.encode()).decode() for k, v in body.items()}
    url = lab.env["CCR_ETCD"].split(",")[0]
    return json.load(
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"{url}/v3/kv/{call}", json.dumps(body).encode(), 5
        )
    )


def scenario(lab, trigger):
    lab.create(
        port="9000:7000", memory="64MiB", flags=("--env", "TOKEN=hunter2"), program=(build_probe(lab),)
    )
    time.sleep(2)
    key = "/ccr/workloads/kv"
    stored = json.loads(base64.b64decode(etcd(lab, "range", key=key)["kvs"][0]["value"]))
    record = stored["value"]
    record["version"] += 1
    stored["order"] = f"{stored['order'].rsplit('-', 1)[0]}-{record['version']:020}"
    if trigger:  # the server's second port, 7001, stands for an administrator's
        record["spec"]["port_map"].append({"inner": 7001, "port": 9666})
    etcd(lab, "put", key=key, value=json.dumps(stored, separators=(",", ":")))
    etcd(lab, "put", key="/ccr/changed", value='{"format":1,"order":"","value":null}')
    token = until(lambda: ask(9666, "env TOKEN"), 20)
    status = lab.status()
    say(status["state"], status.get("ports"), lab.ccr("events", "kv", "-n", 3)[1])
    return (
        token
        and (
            f"with two writes to etcd and no secret, a stranger reads '{token}' from a port that no "
            f"--port lists; the state is {status['state']}"
        )
    )


main(scenario, hosts=5)
