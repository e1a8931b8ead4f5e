"""A standby resumes only from a whole epoch, never from a mix of two.

Trigger: the data disk of the standby's host is thinly provisioned, and its pool is nearly used up, so
that the device honestly fails most writes. One request changes 96 MiB. Meanwhile the kernel is told to
write out and drop the page cache of that disk's files, as it does by itself when memory is short. The
witness pauses for 250 ms as the epoch ends, and the primary is killed in that time. The control has room
in the pool, and the same pause and kill. The guest checks its table against a running total.
"""

import glob
import os
import shutil
import signal
import socket
import threading
import time
from contextlib import suppress

from lab import main, now, say, sh


SOURCE = r"""
#include <ccr/guest.h>
#include <unistd.h>
#include <cstdio>
#include <numeric>
#include <random>
#include <vector>
static std::vector<uint64_t> table(12 << 20);
static uint64_t total;
static volatile char scratch[64 << 20];
void ccr_on_data(ccr_conn conn, const void* data, size_t) {
  if (*static_cast<const char*>(data) == 'w') {
    std::mt19937_64 random(1);
    for (size_t i = 0; i < table.size(); ++i) {
      const uint64_t amount = random();
      table[i] += amount;
      total += amount;
      if (i % (1 << 17) == 0) usleep(20000);
    }
    for (size_t at = 0; at < sizeof scratch; at += 4096)
      scratch[at] = 1;  // so that the end of the epoch is small
    usleep(300000);
    puts("nearly done");
    usleep(300000);
  }
  ccr_send(conn, std::accumulate(table.begin(), table.end(), uint64_t{0}) == total ? "whole" : "torn!", 5);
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
    lab.kill("host2")
    use_up = thin_disk(lab, lab.data("host2"), (20 if trigger else 300) << 20)
    lab.start("host2")
    time.sleep(2)
    lab.create(program=[lab.guest(SOURCE)], memory="256MiB")
    use_up()
    done = threading.Event()
    threading.Thread(
        target=press_cache, args=(lab.processes["host2"]["pid"], lab.data("host2"), done), daemon=True
    ).start()
    link, replies = socket.create_connection(("127.0.0.1", 9000), 30), []
    link.sendall(b"w")
    limit = now() + 30
    while "nearly done" not in lab.log("host1", 20) and now() < limit:
        time.sleep(0.005)
    time.sleep(0.2)
    lab.signal("host3", signal.SIGSTOP)
    time.sleep(0.25)
    lab.signal("host1", signal.SIGKILL)
    lab.signal("host3", signal.SIGCONT)
    with suppress(OSError):
        replies.append(link.recv(5))
        link.sendall(b"r")
        replies.append(link.recv(5))
    done.set()
    lab.protected(seconds=15)
    state, verdict = lab.status()["state"], lab.ccr("verify", "kv")[1].splitlines()[-1]
    say(replies, state, verdict)
    return (
        b"torn!" in replies or "differ" in verdict
    ) and f"the guest says {replies}; status is {state}; verify: {verdict}"


main(scenario, hosts=4)
