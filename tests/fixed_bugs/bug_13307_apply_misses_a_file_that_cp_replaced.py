"""C14, J5: `apply` notices that a workload has another file than the fleet's, and --upgrade mends that.

Trigger: `ccr cp` has raised a limit for the day, and such a file counts as a --file. In the control, a
restart with --file has raised it."""
from lab import main, say
from posix_lib import Line, ask, build


SOURCE = r"""
static void end(void) { exit(0); }
static void setup(int argc, char** argv) { at_term = end; }
static void handle(int fd, char* line) {
  long limit = 0;
  FILE *file = fopen("limit", "r"), *journal = fopen("journal", "a");
  fscanf(file, "%ld", &limit), fprintf(journal, "%s\n", line);
  fclose(file), fclose(journal);
  reply(fd, "%ld", limit);
}
"""


def scenario(lab, trigger):
    program, limit, raised = build(lab, SOURCE), lab.dir / "limit", lab.dir / "raised"
    limit.write_text("100\n")
    raised.write_text("1000000\n")
    (fleet := lab.dir / "fleet.toml").write_text(
        f'[workloads.kv]\nport = 9000\nmemory = "64MiB"\nprogram = "{program}"\nargs = [9000]\n'
        f'file = "{limit}"\n'
    )
    assert (done := lab.ccr("apply", fleet))[0] == 0, done
    assert Line()("order") == "100"
    restart = ("upgrade", "kv", "--restart", "--file", f"{raised}:limit", "--", program, 9000)
    assert (done := lab.ccr(*(("cp", raised, "kv:limit") if trigger else restart)))[0] == 0, done
    assert ask("order") == "1000000"
    code, text = lab.ccr("apply", fleet, "--upgrade", "--restart")
    say("apply:", code, text)
    if code == 0 and (answer := ask("order")) != "100":
        return f"`apply` exited 0 with `{text}`, and the limit is {answer} where the fleet's file has 100"


main(scenario)
