"""Starts one machine's share of a layout, and creates the workloads."""

import json
import urllib.request
from collections.abc import Iterable, Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.control import SLOW_SECONDS, Control
from harness.etcd import member_command
from harness.fleet.layout import ETCD_PORT, Book, Daemon, Layout
from harness.processes import Command, Process, run
from harness.scope import temporary_directory, wait_for

ROLES = {"primary": "primary,witness", "standby": "standby"}
ETCD_SECONDS = 300
COMPACTION = ["--auto-compaction-mode=periodic", "--auto-compaction-retention=5m"]


def ask_etcd(url: str) -> str:
    """Empty if it does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with suppress(OSError), opener.open(url, timeout=2) as reply:
        return str(reply.read().decode())
    return ""


def wait_for_etcd(layout: Layout) -> None:
    def is_up() -> bool:
        return any("true" in ask_etcd(f"{url}/health") for url in layout.etcd_urls())

    wait_for("etcd", is_up, ETCD_SECONDS, interval=0.5)


def command_of(daemon: Daemon, layout: Layout, control: Control, data: Path, host_flags: Command) -> Command:
    if daemon.kind == "etcd":
        index = [one for one in layout.daemons if one.kind == "etcd"].index(daemon)
        member = member_command(layout.addresses("etcd"), ETCD_PORT, index, data)
        return [*member, *COMPACTION]
    common = [f"--name={daemon.name}", f"--rack={daemon.rack}"]
    if daemon.kind == "gateway":
        return control.command("gateway", *common, f"--bind={daemon.address}")
    where = [f"--listen={daemon.address}:{daemon.port}", f"--data={data / daemon.name}"]
    return control.command(
        "host", *common, *where, f"--roles={ROLES[daemon.kind]}", "--overcommit", *host_flags
    )


def start(
    scope: ExitStack,
    daemons: Sequence[Daemon],
    layout: Layout,
    control: Control,
    data: Path,
    logs: Path,
    host_flags: Command = (),
) -> dict[str, Process]:
    """Each one's log and the id of its process group go to NAME.log and NAME.pid in `logs`."""
    processes: dict[str, Process] = {}

    def launch(chosen: Iterable[Daemon]) -> None:
        for daemon in chosen:
            command = command_of(daemon, layout, control, data, host_flags)
            processes[daemon.name] = Process(scope, daemon.name, command, logs)
            (logs / f"{daemon.name}.pid").write_text(f"{processes[daemon.name].pid}\n")

    launch(daemon for daemon in daemons if daemon.kind == "etcd")
    wait_for_etcd(layout)
    launch(daemon for daemon in daemons if daemon.kind != "etcd")
    return processes


def matcher_arguments(book: Book, flags: Sequence[str]) -> list[str]:
    return [*flags, f"--seed={book.seed}"]


def create(
    scope: ExitStack,
    control: Control,
    books: Iterable[Book],
    matcher: Sequence[str],
    keys: Mapping[str, object],
    parallel: int = 16,
) -> None:
    """`matcher` is its program and flags. The keys are flags of `ccr create`. Standbys are placed."""
    workloads = {
        book.name: {
            "port": book.port,
            "primary": book.primary,
            "witness": book.witness,
            "args": matcher_arguments(book, matcher[1:]),
        }
        for book in books
    }
    apply(scope, control, {"program": matcher[0], **keys}, workloads, parallel)


def apply(
    scope: ExitStack,
    control: Control,
    defaults: Mapping[str, object],
    workloads: Mapping[str, Mapping[str, object]],
    parallel: int,
) -> None:
    def table(name: str, fields: Mapping[str, object]) -> str:
        return f"[{name}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())

    tables = [table(f"workloads.{name}", fields) for name, fields in workloads.items()]
    file = temporary_directory(scope) / "fleet.toml"
    file.write_text(table("defaults", defaults) + "".join(tables))
    new_cluster = ["--new-cluster"] * ("--new-cluster" in run(control.command("apply", "--help")))
    run(control.command("apply", file, f"--parallel={parallel}", *new_cluster), SLOW_SECONDS, all_errors=True)
