"""`apply` compares a fleet's file with the flags of the last restart, and not with what the server has. The
control adds no variable."""

from lab import main, say
from posix_lib import ask, build


SOURCE = r"""
static void save(void) { dprintf(creat("save", 0644), "x"), exit(0); }
static void setup(int argc, char** argv) { at_term = save; }
static void handle(int fd, char* name) { reply(fd, "%s", getenv(name) ?: "unset"); }
"""


def scenario(lab, trigger):
    program, fleet = build(lab, SOURCE), lab.dir / "fleet.toml"
    fleet.write_text(
        f'[workloads.kv]\nprogram = "{program}"\nmemory = "64MiB"\nport = 9000\nargs = ["9000"]\n'
    )
    assert lab.ccr("apply", fleet)[0] == 0
    # a trial by hand, and a later plain restart, which keeps it
    for flags in (["--env", "SKIP_LIMITS=1"] * trigger, []):
        code, text = lab.ccr("upgrade", "kv", "--restart", *flags, "--", program, 9000)
        assert code == 0, text
    code, text = lab.ccr("apply", fleet, "--upgrade", "--restart")
    value = ask("SKIP_LIMITS")
    say("apply:", code, text, "| SKIP_LIMITS is", value)
    if code == 0 and value != "unset":
        return (
            f"apply exits 0 and says '{text}', but the server has SKIP_LIMITS={value}, which the file lacks"
        )


main(scenario)
