"""`ccr delete` destroys all of a workload's state.

Trigger: a request with a password in it has crashed the guest. The workload is deleted, and its hosts'
folders are searched for that password. In the control, the request does not crash."""
from lab import main, sh, until
from posix_lib import Line, build


SOURCE = r"""
static int crashes;
static void setup(int argc, char** argv) { crashes = atoi(argv[2]); }
static void handle(int fd, char* line) {
  if (crashes) abort();
  reply(fd, "ok");
}
"""


def scenario(lab, trigger):
    def holders():
        return sh("grep", "-rla", "summer27", *map(lab.data, lab.hosts)).stdout.split()

    lab.create(memory="64MiB", program=(build(lab, SOURCE), 9000, int(trigger)))
    assert Line()("logon alice summer27") == ("CLOSED" if trigger else "ok")
    assert (done := lab.ccr("delete", "kv", "--yes"))[0] == 0, done
    if not until(lambda: not holders(), 30):
        return f"30 s after the delete, a client's password is still in {' '.join(holders())}"


main(scenario)
