"""H1, H19: `protected` means that any one host may die, with room elsewhere for its witnesses.

Only host1, host3 and the idle `spare` have room for a witness. Trigger: the disk at the spare's `witness/`
stalls for good. If it is `protected` 30 s later, the far witness's host dies, while a client writes. The
control has no stall. It is right to say `unprotected`, or to keep replies flowing."""
import shutil
import time

from moving_disk_lib import set_flag, show
from disk_lib import Writer
from lab import BIN, main, say, sh, until


def scenario(lab, trigger):
    lab.kill(*lab.hosts)
    for host in lab.hosts:
        (disk := lab.dir / f"disk-{host}").mkdir(), lab.mount(disk, "100M" if host == "host2" else "2G")
        shutil.move(lab.data(host), disk / host)
        set_flag(lab, host, "--data", disk / host)
        if host not in ("host1", "host3"):
            set_flag(lab, host, *(("--disk", "1MiB") if host == "host2" else ("--roles", "notary")))
    sh("mkfs.ext4", "-q", "-m0", lab.dir / "platter", "2G", check=True)
    (spare := lab.data("spare") / "witness").mkdir(0o700, parents=True)
    sh("mount", "-o", "loop", lab.dir / "platter", spare, check=True)
    lab.mounts.append(spare)
    lab.processes["spare"] = {
        "pid": 0,
        "argv": [
            BIN / "ccr",
            "host",
            "--name",
            "spare",
            "--listen",
            "127.0.0.1:12100",
            "--data",
            lab.data("spare"),
        ],
    }
    lab.start(*lab.hosts, "spare")
    time.sleep(8)
    lab.create(memory="64MiB")
    say("notaries:", show(lab, "before")["notaries"])
    try:
        if trigger:
            sh("fsfreeze", "-f", spare, check=True)
        time.sleep(30)
        row, check = show(lab, "30 s later"), lab.ccr("status", "--check")[0]
        if row["state"] != "protected":
            assert trigger
            return None
        writer = Writer(pace=0.01)
        lab.kill("host3")
        until(lambda: writer.silence() > 15, 35)
        wait, after = writer.silence(), show(lab, "after host3's death")
    finally:
        sh("fsfreeze", "-u", spare)
    if wait > 5:
        return (
            "with the only spare disk stalled for 30 s it was protected, and `status --check` exited"
            f" {check}; host3's death then stopped replies for {wait:.0f} s and on: {after['state']},"
            f" {after['reason']}"
        )


main(scenario, hosts=7)
