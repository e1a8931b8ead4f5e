"""C43: `recover --as` starts the best copy as a new workload, and leaves the old one as it is.

Trigger: the old workload still serves a client, which is the case that the command is for. The control's is
idle."""
import time

from lab import Counter, Kv, main, say


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    Kv()("INCR", "n")
    counter, failures = trigger and Counter(), []  # noqa: F841
    for port in range(9001, 9006):
        time.sleep(1)
        assert lab.ccr("recover", "kv", "--as", f"copy{port}", "--port", port, "--dry-run")[0] == 0
        code, text = lab.ccr("recover", "kv", "--as", f"copy{port}", "--port", port)
        say(code, text)
        failures += [text] * bool(code)
    return (
        len(failures) > 1
        and (
            f"{len(failures)} of 5 tries failed after a dry run that passed, though two witnesses are in "
            f"sync: {failures[0]}"
        )
    )


main(scenario, hosts=5)
