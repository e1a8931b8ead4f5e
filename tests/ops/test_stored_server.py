"""What the last build of 0.5.0 stored of a program with a main opens whole."""

from harness.processes import run
from operating import ROOT, Client, expect
from test_compilers import prefix  # noqa: F401

SAMPLE = ROOT / "tests/samples/archive-server-v1"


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
