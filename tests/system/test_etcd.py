"""An etcd that answers, but is not the cluster's own, takes no writes, or holds nonsense."""

import base64
import json
import subprocess
import urllib.request

from fault_run.trial import PRIMARY, PROMISED_PAUSE, WITNESS
from harness.processes import Process, run
from harness.scope import wait_for


def url_of(cluster, member):
    return cluster.control.etcd.split(",")[cluster.etcd.index(member)]


def ask(cluster, member, method, request):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{url_of(cluster, member)}/v3/{method}", json.dumps(request).encode(), 5) as reply:
        return json.load(reply)


def encoded(text):
    return base64.b64encode(text.encode()).decode()


def failing(cluster, *words):
    """Both outputs of a command that must fail."""
    command = [str(word) for word in cluster.control.command(*words)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert done.returncode != 0, done.stdout
    return done.stdout + done.stderr


def replace_by_stray(cluster, member):
    cluster.wipe(member)
    url = url_of(cluster, member)
    command = [*cluster.network.nodes[member].enter, "etcd", f"--data-dir={cluster.data}/{member}"]
    command += [f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
    command += ["--listen-peer-urls=http://127.0.0.1:2380"]
    cluster.processes[member] = Process(cluster.scope, "stray", command, cluster.logs)
    cluster.processes[member].wait_for_output("ready to serve client requests")


def test_a_stray_member_is_ignored_and_named(trial, finish):
    cluster = trial.cluster
    stray, *others = cluster.etcd
    replace_by_stray(cluster, stray)
    cluster.freeze(*others)  # so that everyone tries the stray
    trial.serve_for(4)
    assert f"{url_of(cluster, stray)} is a cluster of its own" in failing(cluster, "recover", "--all")
    cluster.repair()
    trial.wait_until_protected()
    assert f"{url_of(cluster, stray)} is a stray" in failing(cluster, "doctor", "--data", cluster.data)
    assert run(cluster.control.command("recover", "--all")).count("needs no recovery") == 2

    cluster.kill(PRIMARY)
    trial.wait_until_protected(without=[PRIMARY])
    assert finish(trial) < PROMISED_PAUSE
    assert ask(cluster, stray, "maintenance/status", {})["header"]["revision"] == "1"


def test_the_corrupt_alarm_ends_protection(trial, finish):
    cluster = trial.cluster
    member = cluster.etcd_leader()
    identity = ask(cluster, member, "maintenance/status", {})["header"]["member_id"]
    alarm = {"memberID": identity, "alarm": "CORRUPT"}
    ask(cluster, member, "maintenance/alarm", alarm | {"action": "ACTIVATE"})
    wait_for("a warning", lambda: "cannot use etcd" in cluster.control.status()["chain"]["reason"], 20)
    assert "CORRUPT alarm" in failing(cluster, "doctor", "--data", cluster.data)
    assert cluster.control.status()["chain"]["state"] == "unprotected"

    ask(cluster, member, "maintenance/alarm", alarm | {"action": "DEACTIVATE"})
    trial.wait_until_protected()
    cluster.kill(PRIMARY)
    trial.wait_until_protected(without=[PRIMARY])
    assert finish(trial) < PROMISED_PAUSE


def test_an_unreadable_record_stops_only_its_workload(trial, finish):
    cluster = trial.cluster
    nonsense = {"workloads/matcher": "{", "workloads/ghost": '{"format":1,"value":{}}', "hosts/x": "?"}
    for key, value in nonsense.items():
        ask(cluster, "etcd0", "kv/put", {"key": encoded(f"/ccr/{key}"), "value": encoded(value)})

    status = cluster.control.status()
    assert {name: row["state"] for name, row in status.items()} == {
        "chain": "protected",
        "matcher": "unprotected",
        "ghost": "down",
    }
    assert "cannot read /ccr/workloads/matcher" in status["matcher"]["reason"]
    assert "fix: ccr recover matcher" in failing(cluster, "doctor", "--data", cluster.data)
    assert "host4 is drained" in run(cluster.control.command("drain", "host4"))
    refusal = failing(cluster, "drain", WITNESS)
    assert "chain is protected" in refusal and "the witness of matcher cannot move" in refusal

    outcome = failing(cluster, "recover", "--all")
    assert "chain is running, and needs no recovery" in outcome
    assert "matcher is recovered from" in outcome and "with nothing lost" in outcome
    assert "cannot recover ghost: cannot read /ccr/workloads/ghost" in outcome
    ask(cluster, "etcd0", "kv/deleterange", {"key": encoded("/ccr/workloads/ghost")})
    finish(trial)
