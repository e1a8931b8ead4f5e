"""The secret is changed to shut the standby's machine out. While F.read-only is there but unusable, that
machine goes on getting the guest's memory.

The file is one that an operator has emptied to shut a reader out. In the control it is a good one."""
import os
import time
from pathlib import Path

from address_lib import SERVICE, create_at_address, machines
from lab import Counter, Kv, main, say, sh


def scenario(lab, trigger):
    machines(lab, count=6, disk="1G")
    secret, stolen = lab.dir / "secret", lab.dir / "stolen"
    stolen.write_bytes(secret.read_bytes()), stolen.chmod(0o600)
    lab.kill("host2"), time.sleep(6), lab.start("host2", after=["--secret-file", stolen]), time.sleep(2)
    Path(f"{secret}.read-only").write_bytes(b"" if trigger else os.urandom(32))
    create_at_address(lab, memory="64MiB")
    counter = Counter(ip=SERVICE)
    new = Path(f"{secret}.next")
    new.write_bytes(os.urandom(32)), new.chmod(0o600), time.sleep(2)
    os.link(secret, f"{secret}.old"), new.rename(secret), time.sleep(2)
    os.unlink(f"{secret}.old"), time.sleep(15)

    def received():
        links = sh(
            *lab.inside["host2"], "ss", "-tinH", "state", "established", "sport = :7000 and dst 10.98.0.11"
        ).stdout
        return sum(int(word.split(":")[1]) for word in links.split() if word.startswith("bytes_received:"))

    before = received()
    for count in range(20):
        Kv(ip=SERVICE)("SET", f"card{count}", os.urandom(50_000))
    grown, status = received() - before, lab.status()
    say(
        grown, status["state"], status["standby"], status["reason"], counter.error, "\n" + lab.log("host1", 4)
    )
    return (
        grown > 500_000
        and (
            "15 s after the last step, a host with only the retired secret is sent the guest's new "
            f"memory ({grown} bytes); its standby is {status['standby']}"
        )
    )


main(scenario, hosts=0)
