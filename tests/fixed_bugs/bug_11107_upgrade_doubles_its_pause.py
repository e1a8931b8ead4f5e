"""An upgrade takes 7 s to save and load, as 7 GiB would. A client sends a request as it begins, or with
`--control` near its end."""
import threading

from address_lib import SERVICE, create_at_address, machines
from lab import Kv, main, now, say


GUEST = r"""
#include <ccr/guest.h>
#include <unistd.h>
void ccr_on_save() { sleep(7); }
void ccr_on_load(int, char**) {}
void ccr_on_data(ccr_conn conn, const void*, size_t) { ccr_send(conn, "+PONG\r\n", 7); }
"""


def scenario(lab, trigger):
    machines(lab)
    program = lab.guest(GUEST)
    create_at_address(lab, program=(program,))
    assert lab.protected()
    client, answered = Kv(ip=SERVICE, timeout=60), []
    client("PING")
    asker = threading.Timer(0.4 if trigger else 6.9, lambda: answered.append((client("PING"), now())))
    asker.start()
    code, text = lab.ccr("upgrade", "kv", "--", program)
    assert code == 0, text
    done = now()
    say(text)
    Kv(ip=SERVICE)("PING")
    asker.join()
    say(late := f"the client was answered {answered[0][1] - done:.1f} s after the upgrade had ended")
    return answered[0][1] - done > 2 and f"{late}: {text}"


main(scenario, hosts=0)
