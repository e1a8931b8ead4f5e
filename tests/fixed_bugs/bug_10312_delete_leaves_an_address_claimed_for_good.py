"""`ccr set --address` is killed, and the workload is then deleted. The control lets the command end."""
import time

from lab import main, say
from ops_lib import Command
from rack_lib import Racks


def scenario(lab, trigger):
    racks = Racks(lab, "a1 a2 a3 a4 a5")
    for n, delay in enumerate((0.25, 0.4, 0.6, 0.15)):
        addresses = [f"10.98.9.{2 * n + k}/16" for k in (1, 2)]
        racks.create("kv", "--address", addresses[0])
        command = Command(lab, "set", "kv", "--address", addresses[1])
        if trigger:
            time.sleep(delay), command.process.kill()
        say(command.result())
        time.sleep(3)
        assert racks.run("delete", "kv", "--yes")[0] == 0
        for address in addresses:
            code, text = racks.run(
                "create", "next", "--memory", "64MiB", "--port", 9000, "--address", address, "--", "ccr-kv"
            )
            if code:
                return (
                    f"after `delete` succeeded: {text}; and a second delete says:"
                    f" {lab.ccr('delete', 'kv', '--yes')[1]}"
                )
            assert lab.ccr("delete", "next", "--yes")[0] == 0


main(scenario, hosts=0)
