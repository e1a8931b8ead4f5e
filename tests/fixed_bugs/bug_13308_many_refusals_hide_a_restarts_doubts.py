"""T1: without force, a restart fails if a --file would replace the program's own file.

Trigger: as it starts, the server dials 150 ports that --connect lacks, and goes on without them. The reports
of those push the doubt out. In the control it dials 50."""
from lab import main, say
from posix_lib import Line, ask, build


SOURCE = r"""
static long balance;
static void end(void) { exit(0); }
static void setup(int argc, char** argv) {
  FILE* file = fopen("accounts", "r");
  fscanf(file, "%ld", &balance), fclose(file);
  for (int session = 0; session < atoi(argv[2]); ++session) {
    struct sockaddr_in peer = {AF_INET, htons(20000 + session), {inet_addr("127.0.0.9")}};
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(fd, (struct sockaddr*)&peer, sizeof peer) != 0) close(fd);
  }
  at_term = end;
}
static void handle(int fd, char* line) {
  FILE* file = fopen("accounts", "w");
  fprintf(file, "%ld\n", balance += atol(line)), fclose(file);
  reply(fd, "%ld", balance);
}
"""


def scenario(lab, trigger):
    program, accounts = (build(lab, SOURCE), 9000, 150 if trigger else 50), lab.dir / "accounts"
    accounts.write_text("1000\n")
    lab.create(memory="64MiB", flags=("--file", accounts), program=program)
    assert Line()("250") == "1250"
    code, text = lab.ccr("upgrade", "kv", "--restart", "--file", accounts, "--", *program)
    say("restart:", code, text)
    if (balance := ask("0")) != "1250":
        return f"the restart exited {code} with no force, and the confirmed balance of 1250 is now {balance}"


main(scenario)
