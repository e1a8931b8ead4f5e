"""`ccr upgrade`, `ccr resize`, `ccr apply --upgrade` and `--file`."""

import json
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Event

import pytest
from harness.control import Workload
from harness.scope import wait_for
from operating import Client, signal_host

OLD, NEW = "ccr-upgradable-guest-1", "ccr-upgradable-guest-70000"
PLACES = {"primary": "host1", "standby": "host2", "witness": "host3"}


def begin(cluster, verb, *arguments):
    words = [str(word) for word in cluster.control.command(verb, *arguments)]
    return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def ccr(cluster, verb, *arguments, code=0):
    process = begin(cluster, verb, *arguments)
    output = process.communicate(timeout=60)[0]
    assert process.returncode == code, output
    return output


def start(scope, cluster, name="w", command=(OLD, "old"), number=0, **options):
    port = cluster.workload_ports[number]
    cluster.control.create(Workload(name, port, "16MiB", list(command)), options)
    return Client(scope, port)


def begin_upgrade(cluster, *command):
    """Returns once it is under way, which its new witness shows."""

    def witnesses():
        return set(cluster.control.secret_file.parent.glob("host*/witness/*"))

    before = witnesses()
    upgrade = begin(cluster, "upgrade", "w", "--", *command)
    wait_for("its new witness", lambda: witnesses() - before)
    return upgrade


def number(client, line):
    return int(client.ask(line).split()[1])


def test_state_connections_and_timer_carry_over_and_survive_a_failover(scope, cluster):
    client = start(scope, cluster)
    assert [client.ask("add"), client.ask("tick")] == ["old 1", "old 0"]
    identity = number(client, "id")
    assert number(client, "fill") == 15
    assert "expect a pause of" in ccr(cluster, "upgrade", "w", "--check", "--", NEW, "new")
    assert client.ask("add") == "old 2"

    assert "is upgraded" in ccr(cluster, "upgrade", "w", "--memory", "32MiB", "--", NEW, "greet")
    assert cluster.control.status()["w"]["state"] == "protected"
    assert [client.ask("id"), client.ask("add")] == ["greet 2", f"greet {identity}"]  # after the greeting
    assert client.ask("ticks") == "greet 3"
    ticks = number(client, "ticks")
    wait_for("the timer", lambda: number(client, "ticks") > ticks + 1)
    cluster.control.verify("w")

    signal_host(cluster, cluster.control.status()["w"]["primary"])
    client.ask("fill")
    assert client.ask("add") == "greet 31"
    assert client.ask("id") == "greet 4"


def test_what_a_load_prints_reaches_the_log(scope, cluster):
    start(scope, cluster)
    ccr(cluster, "upgrade", "w", "--", NEW, "chatty")
    assert "loaded all of it" in ccr(cluster, "logs", "w")


def test_a_failure_leaves_the_old_program_untouched(scope, cluster):
    client = start(scope, cluster)
    assert "not for me" in ccr(cluster, "upgrade", "w", "--check", "--", NEW, "refuse", code=1)
    cases = [
        ("none", [NEW, "refuse"], r"in ccr_on_load, the guest called exit\(3\): not for me"),
        ("none", [NEW, "new", 60_000], "longer than --timeout"),
        ("none", ["ccr-chain-guest"], "the new program has no ccr_on_load"),
        ("none", ["ccr-kv"], "the saved state is another program's"),
        ("crash in save", [NEW, "new"], "in ccr_on_save, the guest crashed with SIGABRT"),
        ("hang in save", [NEW, "new"], "longer than --timeout"),
    ]
    for count, (fault, command, reason) in enumerate(cases, 1):
        client.ask(fault)
        limit = "300ms" if "timeout" in reason else "30s"
        assert re.search(reason, ccr(cluster, "upgrade", "w", "--timeout", limit, "--", *command, code=1))
        assert client.ask("add") == f"old {count}"

    command = begin_upgrade(cluster, NEW, "new")  # the save still hangs
    time.sleep(1)  # to interrupt it there, though any other step must give the same
    assert "under way" in ccr(cluster, "resize", "w", "--memory", "32MiB", code=1)
    command.kill()
    command.communicate()
    assert client.ask("add") == "old 7"
    assert cluster.control.status()["w"]["term"] == 1
    cluster.control.verify("w")


def test_an_upgrade_that_cannot_begin_leaves_a_running_one_alone(scope, cluster):
    client = start(scope, cluster)
    running = begin_upgrade(cluster, NEW, "new", 3000)
    assert "has no ccr_on_load" in ccr(cluster, "upgrade", "w", "--", "ccr-chain-guest", code=1)
    assert "is upgraded" in running.communicate(timeout=60)[0]
    assert client.ask("add") == "new 1"


def test_a_slow_upgrade_does_not_undo_a_resize_that_overtakes_it(scope, cluster, tmp_path):
    start(scope, cluster)
    (file := tmp_path / "large").write_bytes(bytes(64 << 20))
    upgrade = begin(cluster, "upgrade", "w", "--file", file, "--", NEW, "new")

    def is_reading():
        with suppress(OSError):  # descriptors come and go
            return any(link.readlink() == file for link in Path(f"/proc/{upgrade.pid}/fd").iterdir())

    while upgrade.poll() is None and not is_reading():
        continue
    upgrade.send_signal(signal.SIGSTOP)
    resize = begin(cluster, "resize", "w", "--memory", "32MiB")
    resize.communicate(timeout=60)
    upgrade.send_signal(signal.SIGCONT)
    upgrade.communicate(timeout=60)
    assert 0 in (resize.returncode, upgrade.returncode)
    assert cluster.control.status()["w"]["memory_bytes"] == (32 if resize.returncode == 0 else 16) << 20


def test_programs_that_cannot_save_are_named(cluster, binaries, tmp_path):
    first_version = tmp_path / "first-version"
    note = rb"(?s)(?<=\x04\0\0\0.\0\0\0\x01\0\0\0ccr\0)."  # the first byte of its version
    program, notes = re.subn(note, b"\1", (binaries / "ccr-chain-guest").read_bytes())
    assert notes == 1
    first_version.write_bytes(program)
    first_version.chmod(0o755)
    cases = {"a": ("ccr-chain-guest", "has no ccr_on_save"), "b": (first_version, "linked with ccr 0.3")}
    for port, (name, (guest, lack)) in zip(cluster.workload_ports, cases.items()):
        assert lack in ccr(cluster, "create", name, "--memory", "256MiB", "--port", port, "--", guest)
        assert lack in ccr(cluster, "upgrade", name, "--", NEW, "new", code=1)
    assert "linked with ccr 0.3" in ccr(cluster, "resize", "b", "--memory", "512MiB", code=1)
    assert "is resized" in ccr(cluster, "resize", "a", "--memory", "512MiB")


def test_connections_can_be_closed_and_a_halted_workload_upgraded(scope, cluster):
    client = start(scope, cluster)
    client.ask("add")
    ccr(cluster, "upgrade", "w", "--close-connections", "--", NEW, "new")
    client.await_reset()
    client = Client(scope, cluster.workload_ports[0])
    assert [client.ask("closes"), client.ask("add"), client.ask("halt")] == ["new 1", "new 2", "new 0"]
    wait_for("the halt", lambda: "twice" in cluster.control.status()["w"]["reason"])
    ccr(cluster, "upgrade", "w", "--", OLD, "mended")
    assert client.ask("add") == "mended 3"
    assert number(client, "ticks") > 0


def test_an_upgrade_that_leaves_the_workload_down_fails(scope, cluster):
    start(scope, cluster).ask("tick")
    upgrade = begin(cluster, "upgrade", "w", "--", NEW, "doomed", 1000)

    def has_begun():
        hosts = json.loads(ccr(cluster, "status", "--hosts", "--json"))["hosts"]
        return sum(host["standbys"] for host in hosts) > 1

    wait_for("the new copies", has_begun)
    upgrade.send_signal(signal.SIGSTOP)  # so that it looks only after the crashes, however slow they are
    try:
        wait_for("the halt", lambda: "twice" in cluster.control.status()["w"]["reason"])
    finally:
        upgrade.send_signal(signal.SIGCONT)
    assert re.search("w was upgraded, but.*timer crashed it twice", upgrade.communicate(timeout=60)[0])
    assert upgrade.returncode == 3


def test_a_backup_restores_into_another_program(scope, cluster, tmp_path):
    backup, label, port = tmp_path / "w.ccr", tmp_path / "label.txt", cluster.workload_ports[1]
    client = start(scope, cluster)
    assert [client.ask("add"), client.ask("tick")] == ["old 1", "old 0"]
    identity = number(client, "id")
    ccr(cluster, "backup", "w", backup)
    label.write_text("file\n")
    restore = ["create", "copy", "--port", port, "--from", backup]

    def assert_nothing_is_left():
        assert cluster.control.status().keys() == {"w"}
        with pytest.raises(ConnectionRefusedError):
            Client(scope, port)

    assert "needs a program" in ccr(cluster, *restore, "--file", label, code=2)
    assert "has no ccr_on_load" in ccr(cluster, *restore, "--", "ccr-chain-guest", code=1)
    assert "exit(3): not for me" in ccr(cluster, *restore, "--", NEW, "refuse", code=1)
    assert_nothing_is_left()

    def memory_of(name):
        hosts = json.loads(ccr(cluster, "status", "--hosts", "--json"))["hosts"]
        return next(host["memory_used"] for host in hosts if host["name"] == name)

    row = cluster.control.status()["w"]
    (idle,) = {f"host{index}" for index in range(1, 5)} - {row[role] for role in PLACES}
    for victim in "command", "host":
        creating = begin(cluster, *restore, "--primary", idle, "--", NEW, "new", 60_000)
        wait_for("the images", lambda: memory_of(idle))
        assert_nothing_is_left()
        if victim == "command":
            creating.kill()
            wait_for("the images to go", lambda: not memory_of(idle))
        else:
            signal_host(cluster, idle)
        creating.communicate(timeout=60)
        assert creating.returncode != 0
        assert_nothing_is_left()

    ccr(cluster, *restore, "--memory", "32MiB", "--file", label, "--", NEW, "label.txt")
    copy = Client(scope, port)
    assert [copy.ask(line) for line in ("add", "closes", "open")] == ["file 2", "file 1", "file 0"]
    assert number(copy, "id") != identity
    ticks = number(copy, "ticks")
    wait_for("the timer", lambda: number(copy, "ticks") > ticks)
    cluster.control.verify("copy")
    assert [copy.ask("fill"), client.ask("add")] == ["file 31", "old 2"]


def test_resize_keeps_the_heap(scope, cluster):
    client = start(scope, cluster, command=["ccr-kv"])
    assert client.ask("RPUSH list " + "x" * 60_000) == ":1"
    ccr(cluster, "resize", "w", "--memory", "2MiB")
    full = next(count for count in range(100) if not client.ask("RPUSH list " + "x" * 60_000).startswith(":"))
    assert 10 < full < 35
    assert "of its heap in use" in ccr(cluster, "resize", "w", "--memory", "1MiB", code=1)
    ccr(cluster, "resize", "w", "--memory", "64MiB")
    client = Client(scope, cluster.workload_ports[0])
    for count in range(full + 2, 300):
        assert client.ask("RPUSH list " + "x" * 60_000) == f":{count}"
    cluster.control.verify("w")


def test_the_store_keeps_every_type_and_a_half_read_command(scope, cluster):
    client = start(scope, cluster, command=["ccr-kv"])
    for command in ("SET a 41", "RPUSH b x y", "SADD c x y z", "HSET d f 6", "ZADD e 2 x 1 y"):
        assert client.ask(command)[0] in "+:"
    assert client.ask("PING\r\n*2\r\n$4\r\nINCR\r\n$1") == "+PONG"
    ccr(cluster, "upgrade", "w", "--", "ccr-kv")
    answers = [client.ask(line) for line in ("a", "LLEN b", "SADD c z", "HSET d f 7", "ZADD e 3 y", "DBSIZE")]
    assert answers == [":42", ":2", ":0", ":0", ":0", ":5"]


def test_a_small_matcher_is_upgraded_without_its_history_flag(scope, cluster):
    start(scope, cluster, command=["ccr-matcher", "--open", "--history", "1MiB"])
    ccr(cluster, "upgrade", "w", "--", "ccr-matcher", "--open")
    for other in "2MiB", "64MiB":
        refusal = ccr(cluster, "upgrade", "w", "--", "ccr-matcher", "--open", "--history", other, code=1)
        assert "--history must stay at 1048576 bytes" in refusal


def test_apply_upgrades_what_differs_and_lends_files(scope, cluster, tmp_path):
    label, fleet = tmp_path / "label.txt", tmp_path / "fleet.toml"

    def apply(text, program, *flags, code=0, arguments="label.txt"):
        label.write_text(f"{'x' * 100_000} {text}\n")
        defaults = f'program = "{program}"\nargs = ["{arguments}"]\nmemory = "16MiB"\nfile = ["label.txt"]\n'
        ports = "".join(f"[workloads.w{n}]\nport = {cluster.workload_ports[n]}\n" for n in range(3))
        fleet.write_text(f"[defaults]\n{defaults}{ports}")
        return ccr(cluster, "apply", fleet, *flags, code=code)

    apply("aaaa", OLD)
    clients = [Client(scope, port) for port in cluster.workload_ports[:3]]
    assert "3 different" in apply("bbbb", NEW, code=1)
    assert apply("bbbb", NEW, "--upgrade", arguments="refuse", code=1).count("not for me") == 1
    assert [client.ask("add") for client in clients] == ["aaaa 1"] * 3
    assert clients[0].ask("open") == "aaaa 0"
    assert "3 to upgrade" in apply("bbbb", NEW, "--upgrade")
    assert [client.ask("add") for client in clients] == ["bbbb 2"] * 3

    label.write_text("cccc\n")
    ccr(cluster, "upgrade", "w0", "--file", label, "--", OLD, "label.txt")
    assert [clients[0].ask("add"), clients[0].ask("open")] == ["cccc 3", "cccc 0"]
    assert start(scope, cluster, "x", (OLD, "label.txt"), 3, file=label).ask("add") == "cccc 1"


def count_until(client, done):
    """Returns the label of the last reply. Each count comes once, and the old program never comes back."""
    count, label = 0, "old"
    for is_last in iter(done.is_set, None):
        count += 1
        reply = client.ask("add")
        assert reply in (f"{label} {count}", f"new {count}")
        label = reply.split()[0]
        if is_last:
            return label
        time.sleep(0.002)


@pytest.mark.parametrize("victim", PLACES)
def test_a_host_may_die_at_any_point(scope, cluster, victim):
    """The upgrades take different times, so the fault finds each at another step."""
    names = [f"w{index}" for index in range(8)]
    done = Event()
    with ThreadPoolExecutor(len(names)) as pool:
        clients = list(pool.map(lambda n: start(scope, cluster, names[n], number=n, **PLACES), range(8)))
        labels = [pool.submit(count_until, client, done) for client in clients]
        try:
            upgrades = [
                begin(cluster, "upgrade", name, "--", NEW, "new", 800 + 8 * index**2)
                for index, name in enumerate(names)
            ]
            wait_for("an upgrade", lambda: upgrades[0].poll() is not None, interval=0.001)
            signal_host(cluster, PLACES[victim])
            outputs = [upgrade.communicate(timeout=60)[0] for upgrade in upgrades]
            cluster.control.wait_until_protected(60)
        finally:
            done.set()
        told = ["new" if upgrade.returncode == 0 else "old" for upgrade in upgrades]
        assert [label.result() for label in labels] == told, outputs
    for name in names:
        cluster.control.verify(name)
