"""What earlier releases stored of a program with a main opens whole."""

from harness.processes import Process, run
from harness.scope import wait_for
from operating import ROOT, Client, expect
from test_compilers import prefix  # noqa: F401

SAMPLE = ROOT / "tests/samples/archive-server-v1"  # of the last build of 0.5.0
TRIMMED = ROOT / "tests/samples/archive-server-v2"  # of 0.6.0


def test_its_archive_restores_and_its_files_pass_on(scope, cluster, prefix, tmp_path):  # noqa: F811
    """It was handed over, taken over and handed over again, and had two clients each time."""
    run(["tar", "xf", SAMPLE / "app.tar.xz", "-C", tmp_path])
    url, port, program = tmp_path / "app", cluster.workload_ports[0], tmp_path / "server"
    assert run(cluster.control.command("replies", url)) == (SAMPLE / "replies.txt").read_text()
    expect(cluster, 0, "create", "app", "--port", port, "--from", url, "--take-over")
    assert Client(scope, port).hear() == "hello 5"

    run([prefix / "bin/ccr-cc", SAMPLE / "server.c", "-o", program])
    expect(cluster, 0, "upgrade", "app", "--restart", "--force", "--", program)
    assert Client(scope, port).hear() == "hello 6"


def test_its_variables_and_its_trimmed_journal_pass_on(scope, cluster, prefix, tmp_path):  # noqa: F811
    """It had an address and five clients. Its journal was trimmed after the fourth, and it switched over."""
    run(["tar", "xf", TRIMMED / "app.tar.xz", "-C", tmp_path])
    url, port, program = tmp_path / "app", cluster.workload_ports[0], tmp_path / "server"
    assert run(cluster.control.command("replies", url)) == (TRIMMED / "replies.txt").read_text()
    create = ["create", "app", "--port", f"{port}:7000", "--from", url, "--take-over"]
    expect(cluster, 0, *create, "--survive", "host")  # this cluster has no racks
    assert Client(scope, port).hear() == "hello 6"

    def lines(count):
        return "".join(f"{number + 1:2999}\n" for number in range(count))

    local = tmp_path / "journal"
    local.write_text(lines(4).replace("1", "0"))
    follow = ["cp", "--follow", "--trim", "app:journal", local]
    assert "are not the file's first" in expect(cluster, 1, *follow)
    local.write_text(lines(4))
    Process(scope, "follower", cluster.control.command(*follow), tmp_path)
    wait_for("the old program's journal", lambda: local.read_text() == lines(6), 60)

    run([prefix / "bin/ccr-cc", TRIMMED / "server.c", "-o", program])
    expect(cluster, 0, "upgrade", "app", "--restart", "--", program)
    assert Client(scope, port).hear() == "hello 7"
    wait_for("the new one's", lambda: local.read_text() == lines(7), 60)
