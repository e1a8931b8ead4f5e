"""U9, R12: a signal whose command has failed does not end the program later, and a take-back restarts it with
its clients.

The server is busy with a queue of long requests as it is handed over. Trigger: `signal KILL --force` waits
behind those, and fails. The workload is then taken back. In the control the signal comes after the hand-over,
and fails too."""
import time

from archive_lib import archiver, await_well
from lab import main, say, until
from ops_lib import Command
from posix_lib import Line, ask, build, state


SOURCE = r"""
static long count;
static void setup(int argc, char** argv) {}
static void handle(int fd, char* line) {
  compute(atoi(line));
  reply(fd, "%ld", ++count);
}
"""


def scenario(lab, trigger):
    store = lab.dir / "store"
    store.mkdir()
    lab.create(memory="64MiB", flags=("--hang-limit", "60s"), program=(build(lab, SOURCE), 9000))
    archiver(lab, store)
    await_well(lab)
    clients = [Line(timeout=90) for _ in range(60)]
    assert all(client("0").isdigit() for client in clients)
    for client in clients:
        client.send("100")
    time.sleep(0.3)
    command = trigger and Command(lab, "signal", "kv", "KILL", "--force")
    time.sleep(0.3)
    assert (done := lab.ccr("archive", "kv", "--to", store, "--hand-over"))[0] == 0, done
    code, text = (command or Command(lab, "signal", "kv", "KILL", "--force")).result()
    say("signal:", code, text)
    assert (done := lab.ccr("archive", "kv", "--to", store, "--take-back"))[0] == 0, done
    is_answered = ask("0", seconds=1, timeout=90).isdigit()  # it waits behind the same requests
    is_killed = until(lambda: "SIGKILL" in state(lab), 5)
    assert is_answered or is_killed, state(lab)
    if code != 0 and is_killed:
        return f"`signal` exited {code}, and yet after the take-back the workload is {state(lab)}"


main(scenario)
