"""`ccr doctor --data DIR` fails if that folder would stop ccr. It is also right for a host to work there.

Trigger: a host's disk has sectors of 16 KiB. The control's has 4 KiB. It needs a kernel whose ext4 takes
such blocks (6.19).
"""

import time

from disk_lib import describe
from lab import main, say, sh, until


def scenario(lab, trigger):
    sector, image, folder = 16384 if trigger else 4096, lab.dir / "disk", lab.data("host3")
    lab.kill("host3")
    sh("truncate", "-s", "2G", image, check=True)
    device = sh("losetup", "--find", "--show", "--sector-size", sector, image, check=True).stdout.strip()
    try:
        sh("mkfs.ext4", "-q", "-F", "-b", sector, device, check=True)
        sh("mount", device, folder, check=True)
        lab.mounts.append(folder)
    finally:
        sh("losetup", "--detach", device)  # takes effect at the unmount
    folder.chmod(0o700)
    lab.start("host3")
    time.sleep(2)
    code, text = lab.ccr("doctor", "--data", folder)
    say("doctor:", code, [line for line in text.splitlines() if "disk" in line])
    if code != 0:
        assert trigger, text
        return None
    created, why = lab.ccr(
        "create",
        "kv",
        "--memory",
        "64MiB",
        "--port",
        9000,
        "--primary",
        "host1",
        "--standby",
        "host2",
        "--witness",
        "host3",
        "--",
        "ccr-kv",
    )
    say("create:", created, why, "\n" + lab.log("host3", 4))
    if created != 0 or not until(lambda: lab.status().get("witness") == "host3", 10):
        return (
            f"doctor exited with 0, but that host can keep no witness: create exited with {created}; "
            f"{describe(lab)}"
        )


main(scenario)
