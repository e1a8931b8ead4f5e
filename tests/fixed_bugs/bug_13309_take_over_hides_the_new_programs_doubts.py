"""T2, T8: force prints each doubt that it accepts, also where `create --from` restarts a program.

A server keeps all its state in a journal. It is handed over, and taken over with a new program, which always
needs --force. Trigger: that program lacks the memory to load the whole journal. With --file, a --file
replaces the journal instead. The control has neither. A warning that names the doubt is right."""
import sys

from archive_lib import second_site
from lab import main, say
from posix_lib import Line, ask, build


SOURCE = r"""
static long last_id;
static int journal;
static void setup(int argc, char** argv) {
  journal = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0644);
  FILE* file = fopen("journal", "r");
  for (char line[200], *volatile order; fgets(line, sizeof line, file) && (order = malloc(atoi(argv[2])));)
    last_id = atol(line);
}
static void handle(int fd, char* line) {
  dprintf(journal, "%ld\n", ++last_id);
  reply(fd, "%ld", last_id);
}
"""


def scenario(lab, trigger):
    program, store, west = build(lab, SOURCE), lab.dir / "store", second_site(lab)
    store.mkdir()
    (empty := lab.dir / "journal").touch()
    lab.create(memory="64MiB", program=(program, 9000, 100))
    client = Line()
    for count in range(1, 201):
        assert client("order") == str(count)
    assert (done := lab.ccr("archive", "kv", "--to", store, "--hand-over"))[0] == 0, done
    replaces = trigger and "--file" in sys.argv
    flags = ["--from", store / "kv", "--take-over", "--force", *["--file", empty] * replaces]
    each = 1 << 20 if trigger and not replaces else 100
    code, text = west.ccr("create", "kv", "--port", 9001, *flags, "--", program, 9001, each)
    say("take-over:", code, text)
    is_told = code != 0 or "only a part" in text or "/journal" in text
    if not is_told and (answer := ask("order", 9001)) != "201":
        return f"the take-over exited 0 and named no doubt of the load, and the order after 200 got {answer}"


main(scenario)
