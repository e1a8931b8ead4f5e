"""U19: only backups show the values of --env. Whoever can only read etcd must not be able to test a guess.

Trigger: a workload has a password in --env. The script, which has no secret of the cluster's, looks in etcd
for a hash that follows from that password alone. The control gives the workload none."""
import hashlib

from lab import main, sh
from posix_lib import build


SOURCE = r"""
static void setup(int argc, char** argv) {}
static void handle(int fd, char* line) { reply(fd, "ok"); }
"""
VARIABLE, ENTRY = b"PASSWORD=summer27", b"/environment"


def scenario(lab, trigger):
    flags = ("--env", VARIABLE.decode()) if trigger else ()
    lab.create(memory="64MiB", flags=flags, program=(build(lab, SOURCE), 9000))
    stored = sh("etcdctl", "--endpoints", lab.env["CCR_ETCD"], "get", "--prefix", "/ccr/", check=True).stdout
    digest = hashlib.sha256(VARIABLE).hexdigest().encode()
    bundle = b"".join(bytes([len(part)]) + part for part in (ENTRY, digest))
    if hashlib.sha256(bundle).hexdigest() in stored:
        return "etcd has a hash of the password with no salt or key, so its readers can test guesses"


main(scenario)
