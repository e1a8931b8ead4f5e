"""host1 and host3 have folders on one disk, and each its own boot id, as systemd-nspawn and LXC give a
container. `--control`: the kernel's."""
import shutil
import time
import uuid

from disk_lib import rebuild
from lab import Counter, main, say


def scenario(lab, trigger):
    for host in ("host1", "host3") if trigger else ():
        (lab.dir / f"{host}.boot").write_text(f"{uuid.uuid4()}\n")
        script = f'mount --bind {lab.dir}/{host}.boot /proc/sys/kernel/random/boot_id && exec "$@"'
        lab.processes[host]["argv"][:0] = [
            "unshare",
            "-m",
            "--propagation",
            "unchanged",
            "sh",
            "-c",
            script,
            "sh",
        ]
    rebuild(lab, disks={host: "1G" for host in ("host2", "host4", "host5")})
    time.sleep(5)
    say("doctor:", [line for line in lab.ccr("doctor")[1].splitlines() if "share" in line])
    if (
        lab.ccr(
            "create",
            "kv",
            "--memory",
            "64MiB",
            "--port",
            9000,
            "--primary",
            "host1",
            "--witness",
            "host3",
            "--",
            "ccr-kv",
        )[0]
        != 0
    ):
        lab.create(memory="64MiB", on=("host1",))
    counter = Counter()
    time.sleep(8)
    before = lab.status()
    say(before["state"], before["witnesses"])
    lab.kill(*lab.hosts)
    told = counter.last
    for host in ("host1", "host3"):  # a power cut costs that one disk
        for path in lab.data(host).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    lab.start(*lab.hosts)
    if (got := lab.get(seconds=20)) == "NO ANSWER":
        say(*lab.ccr("recover", "kv"))
        say(*lab.ccr("recover", "kv", "--force", "--yes"))
        got = lab.get(seconds=10)
    if got in ("NO ANSWER", None) or int(got) < told:
        return (
            f"it was {before['state']} with witnesses on {before['witnesses']}; after one disk's loss a count"
            f" of {told} reads {got}"
        )


main(scenario, hosts=5)
