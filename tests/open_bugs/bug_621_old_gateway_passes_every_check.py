"""`status --check` and `doctor` fail while a running gateway does not open a workload's port.

Trigger: a gateway was off during the upgrade, and starts again as 0.4.0 once the workload has its
notaries. It never opens the port. It is right for either command to fail. In the control it starts as
0.5.0.
"""

import time
import urllib.request

from lab import BIN, main, say
from release_lib import flag, incr, install, old_bin


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    lab.kill("gateway2")
    time.sleep(7)
    install(lab, old_bin() if trigger else BIN, "gateway2")
    lab.start("gateway2")
    time.sleep(15)
    served = incr(ip="127.0.0.2")
    try:
        health = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{flag(lab, 'gateway2', '--metrics')}/health", timeout=5)
            .status
        )
    except OSError as error:
        health = error
    check, doctor = lab.ccr("status", "--check"), lab.ccr("doctor", "--data", lab.dir)
    say(f"served: {served}; /health: {health}", *check, *doctor, lab.log("gateway2", 3))
    return (
        not served
        and check[0] == doctor[0] == 0
        and (
            "gateway2 refuses every client, yet `status --check` and `doctor` exit with 0, and its "
            f"/health gives {health}"
        )
    )


main(scenario)
