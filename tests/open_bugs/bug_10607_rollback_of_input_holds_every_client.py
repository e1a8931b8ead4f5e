"""S9, D6: after a rollback at an address, the client that knows better "is reset and reported, and the others
are served".

Trigger: in a power cut all hosts' disks go back to one snapshot. Since then one client has sent half a
request, which was acknowledged and not yet answered. The control has the power cut alone. It is right to
reset that client and serve the others, or to halt and name the rollback."""
import time

from address_lib import SERVICE, create_at_address, machines
from moving_disk_lib import fate, put_back, show, snapshot
from lab import Kv, main, now, say


def scenario(lab, trigger):
    machines(lab, disk="1G")
    create_at_address(lab, memory="64MiB")
    sender, other = Kv(ip=SERVICE), Kv(ip=SERVICE)
    sender("INCR", "n"), other("INCR", "n")
    time.sleep(2)
    snapshot(lab, lab.hosts)
    sender.socket.sendall(b"*2\r\n$4\r\nINCR\r\n")
    time.sleep(1)
    lab.kill(*lab.hosts)
    if trigger:
        put_back(lab, lab.hosts)
    lab.start(*lab.hosts)
    began = now()
    got = fate(other, "GET", "n", seconds=140)
    waited, row = now() - began, show(lab, "after")
    sender.socket.settimeout(15)
    try:
        sender.socket.sendall(b"$1\r\nn\r\n")
        own = sender.read()
    except OSError as error:
        own = "NO ANSWER" if isinstance(error, TimeoutError) else "RESET"
    say(f"the other got {got} after {waited:.0f} s, and the sender {own}\n" + lab.ccr("events", "kv")[1])
    if row["state"] != "down" and (waited > 30 or own == "NO ANSWER"):
        return (
            f"a client whose acknowledged input was rolled back held the other for {waited:.0f} s; "
            f"its own next request gets {own}, and the state is {lab.status()['state']}"
        )


main(scenario, hosts=0)
