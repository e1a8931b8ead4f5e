"""Incidents begins with a plain `ccr doctor`, which the manual's alias runs as the user ccr. It fails on a
sound cluster, for the folder that the operator is in.

The configuration names the host's data folder, as the packaged one does. In the control the operator's folder
is the user's own."""
import os
from pathlib import Path

from lab import BIN, main, say, sh


def scenario(lab, trigger):
    lab.create(memory="64MiB")
    lab.dir.chmod(0o755)
    for name in ("etc", "var", "home"):
        (lab.dir / name).mkdir(0o755)
    (lab.dir / "etc/secret").write_bytes(Path(lab.env["CCR_SECRET_FILE"]).read_bytes()), (
        lab.dir / "etc/secret"
    ).chmod(0o600)
    (lab.dir / "etc/ccr.toml").write_text(
        f'etcd = "{lab.env["CCR_ETCD"]}"\nsecret-file = "secret"\n[host]\ndata = "{lab.dir}/var"\n'
    )
    for name in ["etc/secret", "var"] + ["home"] * (not trigger):
        os.chown(lab.dir / name, 65534, 65534)
    sh("cp", BIN / "ccr", lab.dir / "ccr", check=True)
    done = sh(
        "setpriv",
        "--reuid",
        65534,
        "--regid",
        65534,
        "--clear-groups",
        lab.dir / "ccr",
        "doctor",
        cwd=lab.dir / "home",
        env={"CCR_CONFIG": str(lab.dir / "etc/ccr.toml"), "PATH": os.environ["PATH"]},
    )
    say(done.returncode, done.stdout, done.stderr)
    failures = [" ".join(line.split()) for line in done.stdout.splitlines() if line.startswith("FAIL")]
    return done.returncode and f"all is protected, but doctor exits with {done.returncode}: {failures}"


main(scenario, hosts=5)
