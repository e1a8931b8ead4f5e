"""An upgrade that takes 15 s, as for a heap of 15 GiB, at an address. Once it is done and the workload is
`protected`, a request that has waited must be answered. With --halt the guest is instead halted for 15 s by a
full heap, and resized. In the control the client sends its request only after that."""
import socket
import sys
import threading
import time

from address_lib import SERVICE, create_at_address, machines
from lab import main, now, say


GUEST = r"""
#include <ccr/guest.h>
#include <cstdlib>
#include <cstring>
#include <unistd.h>
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  for (int i = 0; *(const char*)data == 'm' && i < 10; ++i) memset(*(void* volatile*)&(data = malloc(1 << 20)), 'm', 1 << 20);
  ccr_send(conn, "ok", 2);
}
void ccr_on_save() { for (int i = 0; i < 5; ++i) sleep(1), ccr_save("x", 1); }
void ccr_on_load(int, char**) { for (char x; ccr_load(&x, 1) == 1;) sleep(2); }
"""  # noqa: E501


def scenario(lab, trigger):
    machines(lab)
    program = lab.guest(GUEST)
    create_at_address(lab, memory="64MiB", program=(program,))
    client, other, answered = (
        socket.create_connection((SERVICE, 9000), 60),
        socket.create_connection((SERVICE, 9000), 60),
        [],
    )
    client.sendall(b"x"), client.recv(2)

    def ask(after):
        time.sleep(after), client.sendall(b"x"), client.recv(2), answered.append(now())

    if trigger:
        threading.Thread(target=ask, args=(1.5 if "--halt" in sys.argv else 1,), daemon=True).start()
    if "--halt" in sys.argv:
        [(other.sendall(b"m"), other.recv(2)) for _ in range(6)], other.sendall(b"m"), time.sleep(15)
        code, text = lab.ccr("resize", "kv", "--memory", "256MiB")
    else:
        code, text = lab.ccr("upgrade", "kv", "--", program)
    say(text)
    assert code == 0 and lab.protected()
    done, seen = now(), set()
    if not trigger:
        ask(0)
    while not answered and now() < done + 60:
        seen.add(lab.status()["state"]), time.sleep(0.2)
    late = (answered or [now()])[0] - done
    say(f"answered {late:.1f} s later")
    if late > 2:
        return (
            f"a waiting request was answered only {late:.1f} s after the command had ended, while the state"
            f" was {seen}"
        )


main(scenario, hosts=0)
