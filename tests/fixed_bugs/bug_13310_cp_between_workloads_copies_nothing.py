"""C1, J5: `ccr cp` to NAME:PATH puts the file there, or fails.

Trigger: the source is a workload's file too. The control goes by way of a local file."""
import contextlib

from lab import main, say
from posix_lib import Line, build


SOURCE = r"""
static void setup(int argc, char** argv) {}
static void handle(int fd, char* line) {
  FILE* file = fopen("accounts", "w");
  fputs(line, file), fclose(file);
  reply(fd, "ok");
}
"""


def scenario(lab, trigger):
    program = build(lab, SOURCE)
    for name, port in (("old", 9000), ("new", 9001)):
        lab.create(name, port, memory="64MiB", program=(program, port))
    assert Line()("1250") == "ok"
    with contextlib.chdir(lab.dir):
        assert lab.ccr("cp", "old:accounts", "accounts")[0] == 0
        code, text = lab.ccr("cp", "old:accounts" if trigger else "accounts", "new:accounts")
    say("cp:", code, text, [path.name for path in lab.dir.iterdir()])
    if code == 0 and (found := lab.ccr("cp", "new:accounts", "-")) != (0, "1250"):
        return f"`ccr cp old:accounts new:accounts` exited 0, but then: {found[1]}"


main(scenario)
