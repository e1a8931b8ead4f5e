"""A real S3 server, which scripts/install-dependencies fetches if it finds micromamba."""

import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

from harness.processes import Command, Process
from harness.scope import wait_for

MINIO = Path(__file__).resolve().parents[2] / "build" / "s3" / "bin" / "minio"
USER, PASSWORD = "archivist", "not-a-secret"


class S3Server:
    """Has one bucket, `vault`. The words of `enter` lead into its network namespace."""

    def __init__(self, scope: ExitStack, directory: Path, address: str, enter: Command = ()) -> None:
        settings = [f"MINIO_ROOT_USER={USER}", f"MINIO_ROOT_PASSWORD={PASSWORD}", f"HOME={directory}"]
        settings += ["MINIO_UPDATE=off", "MINIO_BROWSER=off"]
        command = [*enter, "env", *settings, MINIO, "server", "--quiet", "--address", address]
        self.process = Process(scope, "s3", [*command, directory / "s3"], directory)
        self.variables = {
            "AWS_ENDPOINT_URL": f"http://{address}",
            "AWS_ENDPOINT_URL_S3": "",
            "AWS_ACCESS_KEY_ID": USER,
            "AWS_SECRET_ACCESS_KEY": PASSWORD,
            "AWS_SESSION_TOKEN": "",
            "AWS_REGION": "us-east-1",
            "no_proxy": "*",
        }
        self._files = directory / "s3"
        self._put = [*enter, "curl", "--silent", "--fail", "--noproxy", "*", "--request", "PUT"]
        self._put += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{USER}:{PASSWORD}"]
        self._put += [f"http://{address}/vault"]
        self._make_bucket()

    def start_afresh(self) -> None:
        self.process.kill()
        shutil.rmtree(self._files)
        self.process.restart()
        self._make_bucket()

    def _make_bucket(self) -> None:
        def is_made() -> bool:
            self.process.check()
            return subprocess.run([*map(str, self._put)], check=False).returncode == 0

        wait_for("the S3 server to make a bucket", is_made, 60)
