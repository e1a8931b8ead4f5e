"""One client pipelines requests that are short, have short answers, and write 1 MB each. Another asks now and
then. --control: the first sends 200 a second."""
import time

from lab import main, say
from load_lib import BUILD, Swarm


def scenario(lab, trigger):
    lab.create(
        memory="256MiB",
        program=(
            BUILD / "ccr-writer",
            "--kind",
            "scatter",
            "--rate",
            0,
            "--request-size",
            "1MB",
            "--resident",
            "64MiB",
        ),
    )
    modest = Swarm(lab, "127.0.0.1", 1, 100, depth=1, kind="lines")
    costly = Swarm(lab, "127.0.0.1", 1, 500000 if trigger else 200, depth=300000, kind="lines")
    time.sleep(15), modest.take(), costly.take()
    waits = []
    for _ in range(4):
        time.sleep(8)
        waits.append(modest.take())
    say("modest:", waits, "costly:", costly.take(), lab.status()["state"])
    if all(one["wait"] > 1000 for one in waits):
        return (
            "15 to 47 s after one connection turned costly, another got"
            f" {sum(one['replies'] for one in waits)} replies, and its longest waits in each 8 s were"
            f" {[one['wait'] for one in waits]} ms"
        )


main(scenario, hosts=5)
