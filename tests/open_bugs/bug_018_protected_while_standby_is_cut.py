"""If status says `protected`, the primary's death must cost clients under 1 s, on the same
connection.

Trigger: the standby is cut from etcd, from the client's gateway, or from the witness. 1.5 s later status
is read, and if it still says `protected` the primary fails. Each cut has a workload of its own, in turn.
The control makes no cut.
"""

import signal
import time

from lab import Counter, main, say, sh


STANDBY, GATEWAY = 4201, 4202  # group ids, by which packets are told apart


def flag(lab, name, which):
    argv = lab.processes[name]["argv"]
    return argv[argv.index(which) + 1].rsplit(":", 1)[1]


def scenario(lab, trigger):
    lab.kill("host2", "gateway1")
    lab.start("host2", before=("setpriv", "--regid", STANDBY, "--clear-groups"))
    lab.start("gateway1", before=("setpriv", "--regid", GATEWAY, "--clear-groups"))
    etcd = ",".join(flag(lab, f"etcd{n}", "--listen-client-urls") for n in (1, 2, 3))
    cuts = {
        "etcd": f"meta skgid {STANDBY} tcp dport {{ {etcd} }} drop",
        "the gateway": f"meta skgid {GATEWAY} th dport {flag(lab, 'host2', '--listen')} drop",
        "the witness": f"meta skgid {STANDBY} th dport {flag(lab, 'host3', '--listen')} drop",
    }
    found = []
    for n, (peer, rule) in enumerate(cuts.items()):
        time.sleep(3)
        name = f"kv{n}"
        lab.create(name, 9000 + n, "64MiB")
        counter = Counter(9000 + n)
        time.sleep(3)
        if trigger:
            sh(
                "nft",
                "-f",
                "-",
                input=f"table inet cut {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}",
                check=True,
            )
        time.sleep(1.5)
        state = lab.status(name)["state"]
        counter.worst()
        lab.signal("host1", signal.SIGSTOP)  # a machine that loses power closes nothing
        time.sleep(8)
        wait = counter.worst()
        say(f"cut from {peer}: {state}, then a wait of {wait:.2f} s; error: {counter.error}")
        if state == "protected" and (wait >= 1 or counter.error):
            found.append(
                f"cut from {peer}: a wait of {wait:.1f} s"
                + (f", and {counter.error}" if counter.error else "")
            )
        counter.stop = True
        sh("nft", "flush", "ruleset")
        lab.kill("host1")
        lab.start("host1")
        assert lab.ccr("delete", name, "--yes")[0] == 0
    return found and "status said `protected`, but: " + "; ".join(found)


main(scenario, hosts=4)
