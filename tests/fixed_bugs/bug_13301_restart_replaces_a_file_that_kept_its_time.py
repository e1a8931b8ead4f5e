"""T1, T5: without force, a restart never replaces or removes a file that the program has changed.

The server is given a folder with its accounts. It saves them after each change, by a new file and a rename.
Trigger: it copies the old file's mode and times to the new one, as `cp -p`, Python's `shutil.copystat` and
rsync do. The restart names the same folder. With --withdrawn the folder no longer has that file. The control
leaves the times alone."""
import sys

from lab import main, say
from posix_lib import Line, ask, build


SOURCE = r"""
static long balance;
static int keeps_times;
static void end(void) { exit(0); }
static void setup(int argc, char** argv) {
  FILE* file = fopen("data/accounts", "r");
  if (file) fscanf(file, "%ld", &balance), fclose(file);
  keeps_times = atoi(argv[2]), at_term = end;
}
static void handle(int fd, char* line) {
  if (strcmp(line, "get") != 0) {
    struct stat old;
    stat("data/accounts", &old);
    int file = open("data/accounts.new", O_WRONLY | O_CREAT | O_TRUNC, old.st_mode);
    dprintf(file, "%ld\n", balance += atol(line));
    if (keeps_times) futimens(file, (struct timespec[]){old.st_atim, old.st_mtim});
    close(file);
    rename("data/accounts.new", "data/accounts");
  }
  reply(fd, "%ld", balance);
}
"""


def scenario(lab, trigger):
    program, folder = (build(lab, SOURCE), 9000, int(trigger)), lab.dir / "data"
    folder.mkdir()
    (folder / "accounts").write_text("1000\n")
    (folder / "settings").write_text("1\n")
    lab.create(memory="64MiB", flags=("--file", folder), program=program)
    assert Line()("250") == "1250"
    if "--withdrawn" in sys.argv:
        (folder / "accounts").unlink()
    code, text = lab.ccr("upgrade", "kv", "--restart", "--file", folder, "--", *program)
    say("restart:", code, text)
    if (balance := ask("get")) != "1250":
        return f"the restart exited {code} with no force, and the confirmed balance of 1250 is now {balance}"


main(scenario)
