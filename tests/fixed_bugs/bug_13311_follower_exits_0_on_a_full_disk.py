"""C1: a command exits 1 after a failure.

Trigger: the disk to which `ccr cp --follow NAME:FILE -` writes is too small for the file. In the control it
has room, and the command goes on until it is interrupted."""
import subprocess

from lab import BIN, main, say, until
from posix_lib import Line, build


SOURCE = r"""
static void setup(int argc, char** argv) {}
static void handle(int fd, char* line) {
  FILE* file = fopen("journal", "a");
  fprintf(file, "%-999s\n", line), fclose(file);
  reply(fd, "ok");
}
"""


def scenario(lab, trigger):
    lab.create(memory="64MiB", program=(build(lab, SOURCE), 9000))
    client, local = Line(), lab.dir / "disk/journal"
    for _ in range(100):
        assert client("order") == "ok"
    local.parent.mkdir()
    lab.mount(local.parent, "64K" if trigger else "1M")
    with open(local, "wb") as output:
        follower = subprocess.Popen(
            [BIN / "ccr", "cp", "--follow", "kv:journal", "-"],
            env=lab.env,
            stdout=output,
            stderr=subprocess.PIPE,
            start_new_session=True,
        )
    lab.children.append(follower)
    assert until(lambda: follower.poll() is not None or local.stat().st_size == 100000, 10)
    follower.terminate()
    say("cp:", follower.wait(10), follower.stderr.read())
    if follower.returncode == 0 and (size := local.stat().st_size) != 100000:
        return f"`ccr cp --follow` exited 0, having written {size} of 100000 bytes"


main(scenario)
