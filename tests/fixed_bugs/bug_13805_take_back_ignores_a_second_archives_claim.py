"""R12, R11: --take-back restarts a workload only if no site has claimed it.

A workload has two archives, and is handed over through the first. Its archivers end. Another site takes it
over by force, and it is then taken back. Trigger: that site uses the second archive. In the control it uses
the first."""
from archive_lib import archiver, await_well, second_site
from lab import Kv, main, until
from site_lib import run


def scenario(lab, trigger):
    stores, west = [lab.dir / "first", lab.dir / "second"], second_site(lab)
    lab.create(memory="64MiB")
    running = [archiver(lab, store) for store in stores]
    Kv()("INCR", "n")
    assert until(lambda: len(lab.status()["archives"]) == 2, 30)
    await_well(lab)
    run(lab, "archive", "kv", "--to", stores[0], "--hand-over")
    for one in running:
        one.terminate(), one.wait()
    run(west, "create", "kv", "--port", 9001, "--from", stores[trigger] / "kv", "--take-over", "--force")
    if run(lab, "archive", "kv", "--to", stores[0], "--take-back", must=False)[0] == 0:
        return f"both sites serve: east counts {Kv()('INCR', 'n')}, and west {Kv(9001)('INCR', 'n')}"


main(scenario)
