"""Trigger: a scheduled job keeps its runs apart with `flock FOLDER ccr backup NAME FOLDER/FILE`. The backup
waits for good for that same lock, and says nothing. In the control the job locks a file in the folder."""
from lab import BIN, Kv, main, say, until


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    assert Kv()("INCR", "n") == 1
    folder = lab.dir / "backups"
    folder.mkdir()
    lock = folder if trigger else folder / "lock"
    job = lab.spawn(["flock", lock, BIN / "ccr", "backup", "kv", folder / "kv.ccr"], "job")
    until(lambda: job.poll() is not None, 30)
    say(job.poll(), (lab.dir / "job").read_text(), [path.name for path in folder.iterdir()])
    assert job.poll() in (0, None)
    return job.poll() is None and "the backup has not ended in 30 s, and there is only its draft"


main(scenario)
