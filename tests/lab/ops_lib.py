"""Commands in the background, a small guest, a memory
fault, and many workloads."""
import os
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from lab import BIN, say, until


# Answers each line with "VERSION COUNT WORD", where WORD is the first word of its --file `rules`. It refuses
# the word "bad".
GUEST = r"""
#include <ccr/guest.h>
#include <cstdio>
#include <cstdlib>
#include <cstring>
static long count;
static char word[64] = "none";
static void read_rules() {
  if (FILE* file = fopen("rules", "r")) {
    if (fscanf(file, "%63s", word) != 1 || !strcmp(word, "bad")) exit(1);
    fclose(file);
  }
}
void ccr_on_start(int, char**) { read_rules(); }
void ccr_on_save() { ccr_save(&count, sizeof count); }
void ccr_on_load(int, char**) {
  ccr_load(&count, sizeof count);
  read_rules();
#ifdef CRASHES
  ccr_set_timer(1000);
#endif
}
void ccr_on_timer() { abort(); }
void ccr_on_data(ccr_conn conn, const void*, size_t) {
  char line[128];
  ccr_send(conn, line, snprintf(line, sizeof line, "%d %ld %s\n", VERSION, ++count, word));
}
"""


def build(lab, version, *flags):
    return lab.guest(GUEST, f"-DVERSION={version}", *flags, name=f"v{version}")


def ask(port=9000, timeout=5):
    """The guest's three words, or None."""
    with suppress(OSError), socket.create_connection(("127.0.0.1", port), timeout) as client:
        client.sendall(b"\n")
        return client.makefile().readline().split() or None


class Command:
    """`ccr ARGV` in the background."""

    def __init__(self, lab, *argv):
        self.log = lab.dir / f"command-{len(lab.children)}"
        self.process = lab.spawn([BIN / "ccr", *argv], self.log.name)

    def result(self, timeout=90):
        return self.process.wait(timeout), self.log.read_text().strip()


def spoil(lab, host, sound, spoilt):
    """A memory fault: changes these bytes wherever they are in the images on that host. Returns how often."""
    count = 0
    for link in Path(f"/proc/{lab.processes[host]['pid']}/fd").iterdir():
        with suppress(FileNotFoundError):
            if "ccr-image" not in os.readlink(link):
                continue
            with open(link, "r+b", buffering=0) as image, suppress(OSError):  # which ends the search for data
                end = 0
                while True:
                    begin = os.lseek(image.fileno(), end, os.SEEK_DATA)
                    end = os.lseek(image.fileno(), begin, os.SEEK_HOLE)
                    data, at = os.pread(image.fileno(), end - begin, begin), -1
                    while (at := data.find(sound, at + 1)) >= 0:
                        count += bool(os.pwrite(image.fileno(), spoilt, begin + at))
    return count


SOUND, SPOILT = b"balance=1000000", b"balance=1000001"


def store_balance(kv):
    """On a page that nothing writes again."""
    assert kv("SET", "account", b"." * 20000 + SOUND + b"." * 20000) == b"+OK"


def balance(kv):
    return kv("GET", "account").strip(b".")


def open_dispute(lab, host="host1"):
    assert spoil(lab, host, SOUND, SPOILT)
    code, text = lab.ccr("verify", "kv")
    say("verify:", (code, text))
    assert code == 1, text


def apply_many(lab, count, program, memory):
    """Creates that many workloads on host1, host2 and host3, and returns their ports."""
    ports = range(9000, 9000 + count)
    (fleet := lab.dir / "fleet.toml").write_text(
        f'[defaults]\nprogram = "{program}"\nmemory = "{memory}"\nprimary = "host1"\nstandby ='
        ' "host2"\nwitness = "host3"\n'
        + "".join(f"[workloads.w{port}]\nport = {port}\n" for port in ports)
    )
    assert (done := lab.ccr("apply", fleet, "--parallel", 4, timeout=300))[0] == 0, done
    return ports


def all_protected(lab, seconds=60):
    return until(lambda: lab.ccr("status", "--check")[0] == 0, seconds)


class Peaks(threading.Thread):
    """The most private memory, in MiB, that each host's own process has had. Images are shared memory, and do
    not count."""

    def __init__(self, lab):
        super().__init__(daemon=True)
        self.lab, self.mib = lab, dict.fromkeys(lab.hosts, 0)
        self.start()

    def run(self):
        while True:
            for host in self.lab.hosts:
                with suppress(OSError, IndexError):
                    text = Path(f"/proc/{self.lab.processes[host]['pid']}/status").read_text()
                    self.mib[host] = max(self.mib[host], int(text.split("RssAnon:")[1].split()[0]) >> 10)
            time.sleep(0.01)
