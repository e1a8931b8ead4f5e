"""What the scripts about archives share: archivers, restores, a second site, and MinIO behind a relay that
can misbehave."""
import http.client
import http.server
import itertools
import json
import os
import shutil
import threading
import time
from contextlib import contextmanager, suppress
from datetime import datetime, timezone
from pathlib import Path

from lab import BIN, Kv, Lab, now, say, sh, until


PORTS = itertools.count(9100)


def stamp():
    return datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def archiver(lab, to, *flags, names=("kv",), log="archiver", env=()):
    return lab.spawn(["env", *env, BIN / "ccr", "archive", *names, "--to", to, *flags], log)


def tail(lab, log="archiver", lines=6):
    return "\n".join((lab.dir / log).read_text(errors="replace").splitlines()[-lines:])


def lag(lab, name="kv"):
    """In seconds. A lag that `ccr status` does not give promises nothing."""
    lags = [each.get("lag_us") for each in lab.status(name).get("archives") or []]
    return max(lags) / 1e6 if lags and None not in lags else float("inf")


def is_well(lab, name="kv"):
    archives = lab.status(name).get("archives")
    return bool(archives) and all(not each["problem"] and each["lag_us"] < 2e6 for each in archives)


def await_well(lab, name="kv", seconds=30):
    assert until(lambda: is_well(lab, name), seconds), lab.status(name)


def restore(lab, url, *flags):
    """The count in a workload that is made from the archive, or None if that is refused, and what `create`
    said."""
    port = next(PORTS)
    code, text = lab.ccr("create", f"copy{port}", "--port", port, "--from", url, *flags)
    say("create --from:", code, text)
    if code:
        return None, text
    count = int(lab.get(port=port) or 0)
    lab.ccr("delete", f"copy{port}", "--yes")
    return count, text


def lag_lies(lab, url, told, told_at):
    """R3: a count that was confirmed longer ago than the lag can be restored."""
    age, shown, check = now() - told_at, lag(lab), lab.ccr("status", "--check")[0]
    say("archives:", lab.status().get("archives"))
    count, text = restore(lab, url)
    if shown < age - 3 and (count is None or count < told):
        return (
            f"the lag is {shown:.1f} s and `status --check` exits {check}, but count {told} of {age:.0f} s"
            " ago cannot be restored: "
            + (text.splitlines()[-1] if count is None else f"a restore has {count}")
        )


def restart_hosts(lab, *flags):
    lab.kill(*lab.hosts)
    for name in lab.hosts:
        lab.processes[name]["argv"] += map(str, flags)
    lab.start(*lab.hosts)
    time.sleep(2)


def second_site(lab, hosts=3):
    """Another cluster, which ends with `lab`. Its workloads need ports of their own."""
    site = Lab.__new__(Lab)
    site.dir, site.env, site.children, site.mounts = lab.dir / "west", dict(lab.env), lab.children, lab.mounts
    site.dir.mkdir()
    for name in ("CCR_ETCD", "CCR_SECRET_FILE"):
        del site.env[name]
    site.spawn([BIN / "ccr", "up", "--dir", site.dir / "c", "--hosts", hosts, "--port", 13000], "up")
    assert until(lambda: "ready" in (site.dir / "up").read_text().split(), 60), (site.dir / "up").read_text()
    cluster = json.loads((site.dir / "c/cluster.json").read_text())
    site.processes = {p["name"]: p for p in cluster["processes"]}
    site.hosts = [name for name in site.processes if name.startswith("host")]
    site.env.update(CCR_ETCD=cluster["etcd"], CCR_SECRET_FILE=cluster["secret_file"])
    lab.processes.update({"west-" + name: p for name, p in site.processes.items()})
    return site


def minio(lab, port=8000):
    """Starts MinIO with the bucket `vault`, and points the lab's commands at it."""
    user, password = "archivist", os.urandom(8).hex()
    for name in [name for name in lab.env if name.lower().endswith("_proxy") or name.startswith("AWS_")]:
        del lab.env[name]
    lab.spawn(
        [
            "env",
            f"MINIO_ROOT_USER={user}",
            f"MINIO_ROOT_PASSWORD={password}",
            f"HOME={lab.dir}",
            "MINIO_UPDATE=off",
            "MINIO_BROWSER=off",
            "GOMAXPROCS=2",
            "minio",
            "server",
            "--quiet",
            "--address",
            f"127.0.0.1:{port}",
            lab.dir / "s3",
        ],
        "minio",
    )
    assert until(
        lambda: sh(
            "curl",
            "-sf",
            "-X",
            "PUT",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "-u",
            f"{user}:{password}",
            f"http://127.0.0.1:{port}/vault",
            env=lab.env,
        ).returncode
        == 0,
        60,
    ), tail(lab, "minio")
    lab.env.update(
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}", AWS_ACCESS_KEY_ID=user, AWS_SECRET_ACCESS_KEY=password
    )
    return "s3://vault/ccr"


def relay(port, meddle, to=8000):
    """Passes requests on to MinIO, unless `meddle(method, path, body)` returns a status and a body. Returns
    the variable that selects it."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def answer(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if not (reply := meddle(self.command, self.path, body)):
                link = http.client.HTTPConnection("127.0.0.1", to)
                link.request(
                    self.command, self.path, body, {k: v for k, v in self.headers.items() if k != "Expect"}
                )
                got = link.getresponse()
                reply = got.status, got.read()
                link.close()
            self.send_response(reply[0])
            self.send_header("Content-Length", len(reply[1]))
            self.end_headers()
            self.wfile.write(reply[1])

        do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = answer

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"AWS_ENDPOINT_URL=http://127.0.0.1:{port}"


class Noise(threading.Thread):
    """Overwrites `keys` values of 64 KiB with random bytes, at `rate` MB/s, until `stop` is set."""

    def __init__(self, rate, keys=16, port=9000):
        super().__init__(daemon=True)
        self.kv, self.rate, self.keys, self.stop, self.bytes = Kv(port, timeout=120), rate, keys, False, 0
        self.start()

    def run(self):
        began = now()
        with suppress(OSError):
            for turn in itertools.takewhile(lambda _: not self.stop, itertools.count()):
                self.kv("SET", f"noise{turn % self.keys}", os.urandom(1 << 16))
                self.bytes += 1 << 16
                time.sleep(max(0, began + self.bytes / self.rate / 1e6 - now()))


@contextmanager
def systemd(lab, unit, config):
    """A user manager of the script's own, in a cgroup below the script's, with that unit from the checkout's
    packaging/systemd. Yields `systemctl`.

    The unit loses its `User=`, and has its program and its configuration, `config`, under a private /run.
    /var/tmp is private too."""
    home = Path("/run/lab")
    for path in ("/run", "/var/tmp"):
        lab.mount(path, "1G")
    for path in ("/run/systemd/system", home / "units"):
        os.makedirs(path, 0o700)
    shutil.copy(BIN / "ccr", home)
    shutil.copy(lab.env["CCR_SECRET_FILE"], home / "secret")
    (home / "ccr.toml").write_text(
        f'etcd = {json.dumps(lab.env["CCR_ETCD"].split(","))}\nsecret-file = "secret"\n{config}\n'
    )
    text = (
        Path(f"packaging/systemd/{unit}.service")
        .read_text()
        .replace("/usr/bin/ccr", f"{home}/ccr")
        .replace("/etc/ccr", str(home))
    )
    (home / f"units/{unit}.service").write_text(
        text.replace("User=ccr", f"StandardOutput=append:{lab.dir}/unit")
    )
    for target in ("default", "basic"):
        (home / f"units/{target}.target").write_text("[Unit]\n")
    env = ["env", "-i", f"HOME={home}", "XDG_RUNTIME_DIR=/run", f"SYSTEMD_UNIT_PATH={home}/units"]
    root = sh("findmnt", "-fnt", "cgroup2", "-o", "TARGET", check=True).stdout.strip()
    group = Path(root + Path("/proc/self/cgroup").read_text().split("0::")[-1].strip()) / lab.dir.name
    group.mkdir()
    manager = lab.spawn(
        [
            "sh",
            "-c",
            'echo $$ > "$0/cgroup.procs" && exec "$@"',
            group,
            "unshare",
            "--cgroup",
            "--mount",
            "sh",
            "-c",
            'mount -t tmpfs none /sys/fs/cgroup && mount -t cgroup2 none /sys/fs/cgroup && exec "$@"',
            "-",
            *env,
            "/lib/systemd/systemd",
            "--user",
            "--log-target=console",
        ],
        "systemd",
    )

    def systemctl(*argv):
        done = sh(*env, "systemctl", "--user", *argv)
        return done.returncode, (done.stdout + done.stderr).strip()

    try:
        assert until(lambda: systemctl("is-active", "default.target")[0] == 0, 10), tail(lab, "systemd")
        yield systemctl
    finally:
        systemctl("stop", unit)
        manager.kill()
        manager.wait()
        until(lambda: sh("find", group, "-depth", "-type", "d", "-delete").returncode == 0, 10)
