"""D5, R11, S3: a handed-over workload is halted: it answers no new connection, and only the site that took it
over serves.

Two clusters share the clients' segment, so that the address can move with the workload. East hands over, and
west takes over at the same address, while east is switched off for its maintenance. Trigger: east's hosts are
started again. In the control they stay off."""
import time

from address_lib import ETCD, SERVICE, add_namespace, create_at_address, machines
from moving_disk_lib import show
from lab import BIN, Counter, Kv, Lab, main, now, say


def west_site(lab):
    site = Lab.__new__(Lab)
    site.__dict__.update(lab.__dict__, env={**lab.env, "CCR_ETCD": f"http://{ETCD}:2479"})
    url = site.env["CCR_ETCD"]
    site.processes["etcd2"] = {
        "pid": 0,
        "argv": [
            "etcd",
            "--data-dir",
            lab.dir / "etcd2",
            "--listen-client-urls",
            url,
            "--advertise-client-urls",
            url,
            "--listen-peer-urls",
            "http://127.0.0.1:2480",
        ],
    }
    site.start("etcd2")
    for n in range(1, 4):
        host = f"west{n}"
        inside = add_namespace(lab, host, f"10.98.0.{20 + n}")
        lab.data(host).mkdir(), lab.mount(lab.data(host), "1G")
        site.processes[host] = {
            "pid": 0,
            "argv": [
                *inside,
                BIN / "ccr",
                "host",
                "--name",
                host,
                "--listen",
                f"10.98.0.{20 + n}:7000",
                "--data",
                lab.data(host),
                "--client-device",
                "eth",
            ],
        }
        site.start(host)
    return site


def scenario(lab, trigger):
    machines(lab, 3, disk="1G")
    west, store = west_site(lab), lab.dir / "store"
    store.mkdir()
    create_at_address(lab, memory="64MiB")
    Kv(ip=SERVICE)("INCR", "n")
    code, text = lab.ccr("archive", "kv", "--to", store, "--hand-over")
    assert code == 0, text
    show(lab, "east")
    lab.kill(*lab.hosts)
    code, text = west.ccr(
        "create",
        "kv",
        "--port",
        9000,
        "--address",
        f"{SERVICE}/24",
        "--from",
        store / "kv",
        "--take-over",
        timeout=60,
    )
    say("take-over:", code, text)
    assert code == 0, text
    counter = Counter(ip=SERVICE, key="m")
    if trigger:
        lab.start(*lab.hosts)
    time.sleep(5)
    fates, end = [], now() + 20
    while now() < end:
        try:
            kv = Kv(ip=SERVICE, timeout=2)
            for _ in range(20):
                kv("INCR", "n"), time.sleep(0.02)
            fates.append("served")
        except OSError as error:
            fates.append("silence" if isinstance(error, TimeoutError) else "reset")
            time.sleep(0.1)
    row = show(west, "west")
    say(
        tally := {one: fates.count(one) for one in set(fates)},
        "west's check:",
        west.ccr("status", "--check")[0],
    )
    if set(fates) != {"served"} or counter.error:
        return (
            f"once east's hosts were back, with their workload {lab.status()['state']} and handed over,"
            f" west's open connection got {counter.error}, and new ones {tally}; west is {row['state']}"
        )


main(scenario, hosts=0)
