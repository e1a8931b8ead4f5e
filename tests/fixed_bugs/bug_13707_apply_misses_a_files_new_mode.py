"""A `file` keeps its mode, and this server appends to its one. It was given read-only, so the operator makes
it writable and runs `apply --upgrade --restart`. Trigger: only the mode changes, which `apply` calls
unchanged. In the control the contents change too."""
from lab import main, say
from posix_lib import ask, build


SOURCE = r"""
static void end(void) { exit(0); }
static void setup(int argc, char** argv) { at_term = end; }
static void handle(int fd, char* line) {
  int file = open(line, O_WRONLY | O_APPEND | O_CREAT, 0600);
  reply(fd, write(file, "x", 1) == 1 ? "written" : "denied");
  close(file);
}
"""


def scenario(lab, trigger):
    server, fleet, users = build(lab, SOURCE), lab.dir / "fleet.toml", lab.dir / "users"
    users.write_text("ann\n")
    users.chmod(0o444)
    fleet.write_text(
        f'[workloads.kv]\nprogram = "{server}"\nargs = ["9000"]\nmemory = "64MiB"\nport = 9000\n'
        f'file = ["{users}"]\n'
    )
    assert lab.ccr("apply", fleet, *lab.new_cluster())[0] == 0
    assert ask("state") == "written"
    users.chmod(0o644)
    if not trigger:
        users.write_text("bob\n")
    code, text = lab.ccr("apply", fleet, "--upgrade", "--restart")
    answer = ask("users")
    say(code, text, answer)
    return answer != "written" and f"apply exited {code} with '{text}', but a write to the file is {answer}"


main(scenario)
