"""A1, H1, H9: a primary that is cut off costs a pause, and `protected` means that replies flow.

Hosts have one network for each other and one for clients. Trigger: the switch's port for the primary's client
device keeps its carrier, and passes nothing. In the control it loses its carrier. It is right to move the
primary, or at least to fail `status --check`."""
import time

from address_lib import create_at_address, ip
from moving_disk_lib import show, two_networks
from lab import Counter, main, say


def scenario(lab, trigger):
    address = two_networks(lab)
    create_at_address(lab, address=address, memory="64MiB")
    counter = Counter(ip=address)
    time.sleep(2)
    ip("link set f-host1 nomaster" if trigger else "link set f-host1 down")
    time.sleep(30)
    wait, row, check = counter.worst(), show(lab, "30 s later"), lab.ccr("status", "--check")[0]
    say("wait:", wait, counter.error, "check:", check, "doctor:", doctor := lab.ccr("doctor")[0])
    if wait > 20 and (row["state"] == "protected" or check == 0):
        return (
            f"no reply for {wait:.0f} s, while the state is {row['state']}, `status --check` exits"
            f" {check} and `doctor` {doctor}"
        )


main(scenario, hosts=0)
