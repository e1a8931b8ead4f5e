"""The manual's script that upgrades a rack."""

import os
import re
import signal
import socket
import subprocess
import sys
from contextlib import suppress

import pytest
from harness.processes import Process
from harness.scope import wait_for
from operating import ROOT, checked_load, create, signal_host
from test_gateways import is_running

# In place of ssh: it passes its words to the test, and waits until that has done what systemd would.
SSH = """#!{python}
import socket, sys
link = socket.create_connection({address})
link.sendall(" ".join(sys.argv[1:]).encode())
sys.exit(link.recv(2) != b"ok")
"""


def manuals_script():
    manual = (ROOT / "docs" / "operating.md").read_text()
    return re.search(r"### Upgrading a rack.*?```sh\n(.*?)```", manual, re.DOTALL)[1]


def act_as_systemd(scope, cluster, folder, name, verb):
    daemon = cluster.process(name)
    if verb == "restart":
        signal_host(cluster, name, signal.SIGTERM)
        wait_for(f"{name} to stop", lambda: not is_running(daemon["pid"]))
    argv = daemon["argv"] + ["--take-over"] * (verb == "reload")
    Process(scope, name, argv, folder).wait_for_output("is listening|serves on")


@pytest.mark.parametrize("verb", ["reload", "restart"])
def test_no_client_notices(scope, cluster, binaries, tmp_path, verb):
    script = manuals_script()
    if verb == "restart":
        drained = 'ccr drain "$host"; patch "$host" restart ccr-host; ccr drain "$host" --undo'
        script = script.replace('patch "$host" reload ccr-host', drained)
    listener = scope.enter_context(socket.create_server(("127.0.0.1", 0)))
    listener.settimeout(0.1)
    (tmp_path / "ssh").write_text(SSH.format(python=sys.executable, address=listener.getsockname()))
    (tmp_path / "ssh").chmod(0o700)
    variables = [
        f"PATH={tmp_path}:{binaries}:{os.environ['PATH']}",
        f"CCR_ETCD={cluster.control.etcd}",
        f"CCR_SECRET_FILE={cluster.control.secret_file}",
    ]
    patched = {}

    def has_ended():
        with suppress(TimeoutError), listener.accept()[0] as link:
            name, *install, action, unit = link.recv(1000).decode().split()
            assert "Dpkg::Options::=--force-confold" in install  # or dpkg asks about the edited ccr.toml
            act_as_systemd(scope, cluster, tmp_path, name, action)
            patched[name] = f"{action} {unit}"
            link.sendall(b"ok")
        return not shell.running()

    with checked_load(scope, [create(cluster, f"kv{n}", binaries / "ccr-kv") for n in range(2)]):
        shell = Process(scope, "script", ["env", *variables, "sh", "-c", script, "sh", "", "9.9.9"], tmp_path)
        wait_for("the script", has_ended, 240)
        assert shell.kill() == 0, shell.output()
    hosts = dict.fromkeys(["host1", "host2", "host3", "host4", "notary1"], f"{verb} ccr-host")
    assert patched == hosts | dict.fromkeys(["gateway1", "gateway2"], "reload ccr-gateway")
    assert "The cluster's version is" in shell.output()


@pytest.mark.parametrize(
    "answer, words",
    [
        ("echo no etcd >&2; false", "no etcd"),
        ("""echo '{"hosts": [{"rack": "b"}], "gateways": []}'""", "no host is in the rack 'a'"),
    ],
)
def test_it_fails_at_once_if_it_cannot_see_the_rack(answer, words):
    script = f"ccr() {{ {answer}; }}\nssh() {{ exit 9; }}\n{manuals_script()}"
    done = subprocess.run(["sh", "-c", script, "sh", "a", "9.9"], capture_output=True, text=True, timeout=30)
    assert (done.returncode, done.stderr.strip()) == (1, words)
