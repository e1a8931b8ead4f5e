"""300 clients of an address offer more than the guest takes, and each hears from it about twice a second. The
primary's host's process is killed. No packet is lost. --control: no kill."""
import re
import time

from address_lib import SERVICE, create_at_address, machines
from lab import main, say, sh
from load_lib import Swarm


def waiting_for_their_timers():
    """Connections that have unacknowledged input and an open window, and have neither sent nor heard a
    segment for a second."""
    lines = sh("ss", "-tino", "dst", SERVICE).stdout.replace("\n\t", " ").splitlines()
    quiet = [
        line
        for line in lines
        if "timer:(on" in line and all(re.search(word + r":\d{4}", line) for word in ("lastsnd", "lastack"))
    ]
    return sorted(int(re.search(r"rto:(\d+)", line)[1]) for line in quiet)


def scenario(lab, trigger):
    machines(lab, disk="1500M")
    create_at_address(lab, memory="256MiB")
    swarm = Swarm(lab, SERVICE, 300, 40000, padding=30000, depth=30)
    time.sleep(4), swarm.take(), time.sleep(3)
    before, status = swarm.take(), lab.status()
    say("before:", before, status["state"])
    if status["state"] != "protected":
        return None  # it has warned
    if trigger:
        lab.kill(status["primary"])
    time.sleep(2)
    timers = waiting_for_their_timers()
    time.sleep(6)
    after = swarm.take()
    say(
        "after:",
        after,
        f"; {len(timers)} clients were waiting for timers of {timers[:1]} to {timers[-1:]} ms",
    )
    if after["silence"] > before["silence"] + 1500 or after["dropped"] or after["wrong"]:
        return (
            f"while `protected`, the death silenced a client for {after['silence']} ms; before it, the"
            f" longest silence was {before['silence']}"
        )


main(scenario, hosts=0)
