"""R12, R11: `--take-back` restarts a workload only if no site has claimed it.

Trigger: a `ccr delete` was killed, which leaves the workload halted. In the control a hand-over has halted it
instead. Its archiver ends, another site takes it over by force, and it is then taken back."""
import signal
import time

from archive_lib import archiver, await_well, second_site
from lab import Counter, Kv, main, now, say, until
from ops_lib import Command


def is_frozen_in_its_halt(lab, command, counter):
    if now() - (counter.sent or now()) < 0.03:
        return False
    command.send_signal(signal.SIGSTOP)
    if lab.status()["state"] == "down":
        return True
    command.send_signal(signal.SIGCONT)
    return False


def scenario(lab, trigger):
    store, west = lab.dir / "store", second_site(lab)
    store.mkdir()
    lab.create(memory="64MiB")
    running, counter = archiver(lab, store), Counter()
    await_well(lab)
    if trigger:
        command = Command(lab, "delete", "kv", "--yes").process
        while not is_frozen_in_its_halt(lab, command, counter):
            assert command.poll() is None, "the delete has ended"
            time.sleep(0.001)
        command.kill()
    else:
        assert (done := lab.ccr("archive", "kv", "--to", store, "--hand-over"))[0] == 0, done
    running.kill()
    assert (row := lab.status())["state"] == "down", row
    done = west.ccr("create", "kv", "--port", 9001, "--from", store / "kv", "--take-over", "--force")
    assert done[0] == 0, done
    before = counter.last
    code, text = lab.ccr("archive", "kv", "--to", store, "--take-back")
    say("take-back:", code, text)
    if until(lambda: counter.last > before + 100, 5):
        return f"the take-back exited {code}, and both sites serve: {counter.last}, {Kv(9001)('INCR', 'n')}"


main(scenario)
