"""An address that has all the connections it may take refuses every new client. `status --check` and `doctor`
pass, and no alert reads the count."""
import time

from address_lib import SERVICE, create_at_address, machines
from lab import Kv, main, say


def scenario(lab, trigger):
    machines(lab, disk="2G")
    lab.kill("host1"), time.sleep(6), lab.start("host1", before=["prlimit", "--nofile=2048"]), time.sleep(2)
    create_at_address(lab, memory="64MiB")
    held, refused = [], 0
    for _ in range(530 if trigger else 100):
        try:
            held.append(Kv(ip=SERVICE, timeout=1)), held[-1]("PING")
        except OSError as error:
            refused, why = refused + 1, error
    code, text = lab.ccr("status", "--check")
    doctor = lab.ccr("doctor", "--data", lab.dir)
    say(
        refused,
        code,
        text,
        lab.status()["clients"],
        lab.status()["unserved"],
        [line for line in doctor[1].splitlines() if "clients" in line],
        lab.ccr("events", "-n", 2)[1],
    )
    return (
        refused
        and code == 0
        and (
            f"{refused} new clients were refused in the last seconds ({why}), yet status --check exits 0 "
            f"and doctor {doctor[0]}"
        )
    )


main(scenario, hosts=0)
