"""A server with --env TZ=America/New_York is restarted from a machine that lacks that zone, as a bare
container does."""
from pathlib import Path

from lab import main, say
from posix_lib import ask, build


SOURCE = r"""
static void save(void) { dprintf(creat("save", 0644), "x"), exit(0); }
static void setup(int argc, char** argv) { at_term = save; }
static void handle(int fd, char* line) {
  time_t moment = 1783000000;
  char text[99];
  strftime(text, sizeof text, "%H:%M %z", localtime(&moment));
  reply(fd, "%s with TZ=%s", text, getenv("TZ"));
}
"""


def scenario(lab, trigger):
    program = build(lab, SOURCE)
    lab.create(memory="64MiB", flags=("--env", "TZ=America/New_York"), program=(program, 9000))
    before = ask("time")
    assert before.startswith("09:46 -0400"), before
    if trigger:  # only in this script's mount namespace
        lab.mount(Path("/usr/share/zoneinfo"), "1M")
        say(
            "create:",
            lab.ccr(
                "create",
                "other",
                "--memory",
                "64MiB",
                "--port",
                9001,
                "--env",
                "TZ=America/New_York",
                "--",
                program,
                9001,
            ),
        )
    code, text = lab.ccr("upgrade", "kv", "--restart", "--", program, 9000)
    say("restart:", code, text)
    after = ask("time")
    say("before:", before, "| after:", after)
    if after != before:
        return f"the restart exited {code}, and the same moment went from {before} to {after}"


main(scenario)
