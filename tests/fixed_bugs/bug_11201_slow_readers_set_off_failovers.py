"""Seven clients of an address are 50 MiB behind each, under --client-buffer. Then the far witness's host
dies. --control: they read."""
import time

from address_lib import SERVICE, create_at_address, machines
from lab import Counter, main, say
from load_lib import fall_behind


def scenario(lab, trigger):
    machines(lab, disk="6G")  # with less, the clients would be reset before they are that far behind
    create_at_address(lab, memory="256MiB")
    counter = Counter(ip=SERVICE)
    behind = fall_behind(7, 50, reads=not trigger)
    time.sleep(8)
    before = lab.status()
    say("before:", before["state"], "term", before["term"], before["clients"])
    lab.kill(before["witness"] or "host3")
    time.sleep(25)
    states = []
    for _ in range(20):
        states.append(lab.status()), time.sleep(0.5)
    failovers = max(one.get("term", 0) for one in states) - 1
    protected = sum(one["state"] == "protected" for one in states)
    say(
        f"{failovers} failovers; protected in {protected} of 20 looks; longest wait {counter.worst():.1f} s;",
        counter.error or "",
        states[-1]["reason"],
    )
    if failovers or protected < 10 or counter.error:
        return (
            f"only a witness died, beside {len(behind)} clients that are behind: the workload failed over"
            f" {failovers} times, and was protected in {protected} of 20 looks, 25 to 35 s later"
        )


main(scenario, hosts=0)
