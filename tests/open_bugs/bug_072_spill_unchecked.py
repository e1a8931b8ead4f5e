"""A client gets exactly the bytes that the guest sent, or none, also when a disk refuses writes.

Trigger: the data disk of the primary's host is thinly provisioned, and its pool is nearly used up, so
that the device honestly fails most writes while the file system still shows room. The guest sends one
reply of 96 MiB. Meanwhile the kernel is told to write out and drop the page cache of that disk's files,
as it does by itself when memory is short. The control has room in the pool. A reset or a late reply
passes; only wrong bytes fail.
"""

import glob
import os
import shutil
import socket
import threading
import time
from contextlib import suppress

from lab import main, say, sh


SIZE = 96 << 20
SOURCE = r"""
#include <ccr/guest.h>
#include <unistd.h>
#include <string>
void ccr_on_data(ccr_conn conn, const void*, size_t) {
  static const std::string piece(1 << 20, 'x');
  for (int i = 0; i < 96; ++i) {
    ccr_send(conn, piece.data(), piece.size());
    usleep(20000);
  }
  sleep(1);
}
"""


def thin_disk(lab, folder, spare):
    pool = lab.dir / "pool"
    pool.mkdir()
    lab.mount(pool, "420M")
    sh("fallocate", "-l", "400M", pool / "disk", check=True)
    xfs = shutil.which("mkfs.xfs")  # on ext4's default mode the host dies of SIGBUS instead
    make = (
        ("mkfs.xfs", "-K")
        if xfs
        else ("mkfs.ext4", "-b", 4096, "-O", "^has_journal", "-E", "nodiscard,lazy_itable_init=0")
    )
    sh(*make, "-q", pool / "disk", check=True)
    sh("fallocate", "-l", "400M", pool / "disk", check=True)
    sh("mount", "-o", "loop" if xfs else "loop,dioread_lock", pool / "disk", folder, check=True)
    lab.mounts.append(folder)
    sh("fstrim", folder, check=True)

    def use_up():
        sh("sync", "-f", folder)
        space = os.statvfs(pool)
        sh("fallocate", "-l", space.f_bavail * space.f_frsize - spare, pool / "other-disks", check=True)

    return use_up


def press_cache(pid, folder, done):
    while not done.wait(0.05):
        for link in [*glob.glob(f"/proc/{pid}/map_files/*"), *glob.glob(f"/proc/{pid}/fd/*")]:
            with suppress(OSError):
                if os.readlink(link).startswith(str(folder)):
                    with open(link, "rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def scenario(lab, trigger):
    lab.kill("host1")
    use_up = thin_disk(lab, lab.data("host1"), (20 if trigger else 300) << 20)
    lab.start("host1")
    time.sleep(2)
    lab.create(program=[lab.guest(SOURCE)], memory="64MiB")
    use_up()
    done, got = threading.Event(), bytearray()
    threading.Thread(
        target=press_cache, args=(lab.processes["host1"]["pid"], lab.data("host1"), done), daemon=True
    ).start()
    link = socket.create_connection(("127.0.0.1", 9000), 12)
    link.sendall(b"?")
    try:
        while len(got) < SIZE and (more := link.recv(1 << 20)):
            got += more
    except OSError as error:
        say(repr(error))
    done.set()
    wrong = len(got) - got.count(b"x")
    say(f"{len(got)} of {SIZE} bytes came, {wrong} of them wrong; status: {lab.status()['state']}")
    return (
        wrong
        and f"the client got {wrong} bytes that the guest never sent, "
        f"the first at offset {len(got) - len(got.lstrip(b'x'))}"
    )


main(scenario, hosts=4)
