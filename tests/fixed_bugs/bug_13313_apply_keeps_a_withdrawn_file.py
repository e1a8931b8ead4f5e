"""C13, C14: after `apply --upgrade --restart`, a workload has the files that the fleet's file gives it.

The server admits a trader if the folder `keys` has a file of that name. Trigger: the fleet's file lists each
key, and one is taken off that list. In the control it lists the folder, and the key is taken out of that."""
from lab import main, say
from posix_lib import ask, build


SOURCE = r"""
static void end(void) { exit(0); }
static void setup(int argc, char** argv) { at_term = end; }
static void handle(int fd, char* line) {
  FILE* journal = fopen("journal", "a");
  fprintf(journal, "%s\n", line), fclose(journal);
  reply(fd, access(line, R_OK) == 0 ? "admitted" : "refused");
}
"""


def scenario(lab, trigger):
    program, keys, fleet = build(lab, SOURCE), lab.dir / "keys", lab.dir / "fleet.toml"

    def apply(*flags):
        files = [f"{key}:keys/" for key in sorted(keys.iterdir())] if trigger else [str(keys)]
        fleet.write_text(
            f'[workloads.kv]\nport = 9000\nmemory = "64MiB"\nprogram = "{program}"\nargs = [9000]\n'
            f"file = {files}\n"
        )
        say("apply:", done := lab.ccr("apply", fleet, *flags))
        return done[0]

    keys.mkdir()
    for trader in ("alice", "bob"):
        (keys / trader).write_text(trader)
    assert apply() == 0 and ask("keys/bob") == "admitted"
    (keys / "bob").unlink()
    if apply("--upgrade", "--restart") == 0 and ask("keys/bob") != "refused":
        return f"`apply` exited 0, and {apply()} when run again, but the withdrawn key still admits bob"


main(scenario)
