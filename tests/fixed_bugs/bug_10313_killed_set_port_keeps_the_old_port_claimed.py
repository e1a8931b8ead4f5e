"""C2: a `set --port` that was cut short can be run again, and then finishes the job.

Trigger: the command is killed while it waits for a slow gateway. The control lets it end.
"""
import signal

from lab import BIN, main


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    lab.signal("gateway2", signal.SIGSTOP)
    command = lab.spawn([BIN / "ccr", "set", "kv", "--port", 9001], "set")
    assert lab.get(port=9001, seconds=3) != "NO ANSWER"
    trigger and command.send_signal(signal.SIGKILL)
    lab.signal("gateway2", signal.SIGCONT)
    command.wait(30)
    again = lab.ccr("set", "kv", "--port", 9001)
    code, text = lab.ccr("create", "next", "--memory", "64MiB", "--port", 9000, "--", "ccr-kv")
    if again[0] == 0 and code:
        return f"run again, it says '{again[1]}', but the old port is not free: {text}"


main(scenario, hosts=5)
