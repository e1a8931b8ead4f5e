"""`apply` has started a server with a variable. Trigger: a `ccr cp` into it is refused, and changes nothing.
From then on `apply` fails, and with --upgrade --restart it closes every connection. The control has no
`cp`."""
from lab import main, say
from posix_lib import Line, build


SOURCE = r"""
static void end(void) { exit(0); }
static void setup(int argc, char** argv) { at_term = end; }
static void handle(int fd, char* line) {
  int file = open("state", O_WRONLY | O_CREAT, 0600);
  write(file, "x", 1);
  close(file);
  reply(fd, "ok");
}
"""


def scenario(lab, trigger):
    server, fleet = build(lab, SOURCE), lab.dir / "fleet.toml"
    fleet.write_text(
        f'[workloads.kv]\nprogram = "{server}"\nargs = ["9000"]\nmemory = "64MiB"\nport = 9000\n'
        'env = ["K=1"]\n'
    )
    assert lab.ccr("apply", fleet, *lab.new_cluster())[0] == 0
    client = Line()
    assert client("save") == "ok"
    if trigger:
        assert lab.ccr("cp", fleet, "kv:/no/such/file")[0] != 0
    code, text = lab.ccr("apply", fleet)
    say(code, text, lab.ccr("apply", fleet, "--upgrade", "--restart"))
    answer = client("save")
    return (code != 0 or answer != "ok") and (
        f"nothing changed, but apply exited {code}, and after --upgrade --restart a client got {answer}"
    )


main(scenario)
