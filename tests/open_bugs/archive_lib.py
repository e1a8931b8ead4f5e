"""What the scripts about archives share."""

from lab import BIN, until


def archiver(lab, to, *flags, names=("kv",), log="archiver", env=()):
    return lab.spawn(["env", *env, BIN / "ccr", "archive", *names, "--to", to, *flags], log)


def is_well(lab, name="kv"):
    archives = lab.status(name).get("archives")
    return bool(archives) and all(not each["problem"] and each["lag_us"] < 2e6 for each in archives)


def await_well(lab, name="kv", seconds=30):
    assert until(lambda: is_well(lab, name), seconds), lab.status(name)
