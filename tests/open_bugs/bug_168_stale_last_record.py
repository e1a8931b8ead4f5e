"""Plain `recover` never serves an older history.

Trigger: the primary's file system stops, the replicas' hosts lose power, and the primary goes on with two
others. Then all power fails, etcd is lost, and the first three come back first. The control leaves the disk
well.
"""

import shutil
import time

from lab import Kv, main, say, sh

ETCD = ("etcd1", "etcd2", "etcd3")


def scenario(lab, trigger):
    lab.kill("host1")
    image = lab.dir / "disk.img"
    sh("truncate", "-s", "400M", image, check=True)
    sh("mkfs.ext4", "-q", image, check=True)
    sh("mount", "-o", "loop", image, lab.data("host1"), check=True)
    lab.mounts.append(lab.data("host1"))
    lab.start("host1")
    time.sleep(6)
    lab.create(memory="128MiB")
    kv = Kv()
    kv("SET", "n", "7")
    time.sleep(2)
    if trigger:
        sh("mount", "-o", "remount,abort", lab.data("host1"))
        say(sh("touch", lab.data("host1") / "probe").stderr)
    lab.kill("host2", "host3")
    time.sleep(1)
    if not lab.protected():
        return say("it does not go on:", lab.status()["reason"])
    told = [kv("INCR", "n") for _ in range(200)][-1]
    time.sleep(2)
    lab.kill(*lab.processes)
    sh("umount", lab.data("host1"), check=True)
    sh("mount", "-o", "loop", image, lab.data("host1"), check=True)
    for name in ETCD:
        shutil.rmtree(lab.data(name))
    lab.start(*[name for name in lab.processes if name not in ("host4", "host5")])
    time.sleep(5)
    code, text = lab.ccr("recover", "--all")
    say("recover:", (code, text))
    got = lab.get(seconds=8)
    return (
        got not in ("NO ANSWER", b"%d" % told)
        and f"told {told}, and now {got}; recover exited with {code}: {text}"
    )


main(scenario, hosts=5)
