"""A workload gives out no id twice.

Trigger: a server with a `main` gives one out after its backup, and is then restored from that.
"""

from lab import main, until
from posix_lib import Line, build

SERVER = r"""
static int last_id;
static void setup(int argc, char** argv) {}
static void handle(int fd, char* line) { reply(fd, "%d", ++last_id); }
"""


def scenario(lab, trigger):
    lab.create(memory="64MiB", program=[build(lab, SERVER), 9000])
    ids = [Line()("id")]
    assert lab.ccr("backup", "kv", lab.dir / "backup")[0] == 0
    if trigger:
        ids.append(Line()("id"))
    assert lab.ccr("create", "restored", "--port", "9001:9000", "--from", lab.dir / "backup")[0] == 0
    assert (again := until(lambda: Line(9001)("id"), 10)).isdigit()
    return again in ids and f"the restored server gave out id {again} again"


main(scenario)
