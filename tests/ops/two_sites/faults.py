"""The faults, and the checks after each."""

import os
import re
import shutil
import signal
import time
from collections import Counter
from datetime import datetime, timezone

from archiving import outcome, trail
from harness.local_cluster import GATEWAYS, free_ports
from harness.processes import run
from harness.s3 import S3Server
from harness.scope import progress, wait_for

from two_sites.clients import SERVER, Caller
from two_sites.site import Site, full_disks, mount_disk

FAULTS = ["strike"] * 3 + ["resize", "switch_over", "go_back", "take_back", "move", "lose_site"]
FAULTS += ["damage", "namesake", "force_recovery", "new_image", "back_up", "drain", "upgrade"]
DAMAGE_SHOWS_WITHIN = 10  # seconds


def rfc3339(seconds):
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat()


class Faults:
    def __init__(self, scope, options, logs, draws):
        self.options, self.draws, self.tally = options, draws, Counter()
        self.promises = []
        self.new_site = lambda: Site(scope, options, logs)
        self.vault, self.s3 = logs / "vault", None
        self.vault.mkdir()
        if options.full_disks:
            mount_disk(scope, self.vault)
        if options.s3:
            server = S3Server(scope, self.vault, f"127.0.0.1:{free_ports(scope, 1)[0]}")
            os.environ.update(server.variables)
            self.s3 = server.process
        self.to = "--to", "s3://vault" if options.s3 else self.vault
        self.url = f"{self.to[1]}/chain"
        self.here, self.there = self.new_site(), self.new_site()
        self.whole, self.cut_off, self.memory_mib = [], [], 256  # callers, by how their connections ended

        guest = options.bin / "ccr-chain-guest"
        if options.guest == "server":
            (logs / "server.c").write_text(SERVER)
            guest = logs / "server"
            run([options.bin / "ccr-cc", "-w", f"-DPORT={self.port()}", logs / "server.c", "-o", guest])
        self.guest = guest
        self.here.ccr("create", "chain", "--memory=256MiB", f"--port={self.port()}", "--", guest)
        self.begin_serving()

    def port(self, site=None):
        return (site or self.here).workload_ports[0]

    def begin_serving(self):
        """Returns the first reply."""
        self.callers = [Caller(self.port(), gateway) for gateway in GATEWAYS]
        first = self.callers[0].ask("audit")
        self.callers[0].ask("noise", 6 if self.options.guest == "dense" else 0)
        for caller in self.callers:
            caller.start()
        keep = ["--keep", self.options.keep] if self.options.keep else []
        names = ["archiver1", "archiver2"][: self.draws.randint(1, 2)]
        self.here.archivers = [self.here.begin(name, "archive", "chain", *self.to, *keep) for name in names]
        self.settle()
        return first

    def replies(self):
        """This site's, after a check that they are one chain."""
        replies = sorted((one for each in self.callers for one in each.replies), key=lambda one: one.number)
        for earlier, later in zip(replies, replies[1:]):
            assert not later.damaged and earlier.number < later.number, (earlier, later)
            assert earlier.link == later.previous or earlier.number + 1 < later.number, (earlier, later)
        return replies

    def settle(self):
        """Until it is protected and serves, and the archive has a reply from after the call."""
        counts = [len(caller.replies) for caller in self.callers]

        def serves():
            self.here.repair()
            row = self.here.control.status()["chain"]
            have_gone_on = all(len(caller.replies) > count for caller, count in zip(self.callers, counts))
            return have_gone_on and row["state"] == "protected"

        def is_archived():
            self.here.repair()
            age = time.time() - served
            archives = self.here.control.status()["chain"]["archives"]
            return any(one["lag_us"] / 1e6 < min(age, 1) and not one["problem"] for one in archives)

        wait_for("protection and replies", serves, 90, 0.2)
        served = time.time()
        wait_for("the archive to catch up", is_archived, 90, 0.2)
        self.archived_until = served
        self.check_promises()

    def save_promise(self):
        """Copies the store, and notes what the lag says of it. Only of a folder, without --keep."""
        asked, archives = time.time(), self.here.control.status().get("chain", {}).get("archives")
        if archives and not self.s3 and not self.options.keep:
            copy = self.vault / f"promise{len(self.promises)}"
            copy.mkdir()
            for folder in "bases", "log", "pieces", "parts":  # each before those that it names
                outcome(["cp", "-al", self.vault / "chain" / folder, copy])  # drafts come and go
            safe = [one for one in self.replies() if one.heard < asked - archives[0]["lag_us"] / 1e6]
            self.promises.append((copy, safe[-1:]))

    def check_promises(self):
        """If the lag was L, a restore from that instant's store has every reply older than L."""
        while self.promises:
            copy, safe = self.promises.pop()
            words = "create", "past", "--port", self.there.workload_ports[1], "--from", copy
            for wanted in safe:
                done = outcome(self.there.control.command(*words))
                if earlier := re.search(r"can be restored is (--until) ([^\s;]+)", done.stderr):
                    done = outcome(self.there.control.command(*words, *earlier.groups()))
                assert done.returncode == 0, done.stderr
                self.audit_past(wanted)
                self.tally["lags checked"] += 1
            shutil.rmtree(copy)

    def strike(self, site=None, command=None):
        """One fault, at any party."""
        site = site or self.here
        hosts = list(site.hosts.values())
        kinds = ["kill", "kill", "freeze", "power cut"] + ["full disks"] * 4 * self.options.full_disks
        kind = self.draws.choice(kinds + ["command killed"] * 4 * bool(command))
        self.tally[kind] += 1
        victim = self.draws.choice([*hosts, *self.here.archivers, *filter(None, [self.s3, command])])
        progress(f"  {kind} {victim.name if kind in ('kill', 'freeze') else ''}")
        if kind == "command killed" or (kind == "kill" and victim is command):
            command.signal(self.draws.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGINT]))
        elif kind == "kill":
            victim.kill()
            time.sleep(self.draws.random())
            if site is self.here:
                self.save_promise()
            victim.restart()
        elif kind == "freeze":
            victim.signal(signal.SIGSTOP)
            time.sleep(2 * self.draws.random())
            if site is self.here:
                self.save_promise()
            victim.signal(signal.SIGCONT)
        elif kind == "power cut":
            site.cut_power()
            for process in [*hosts, *site.archivers]:
                process.restart()
        else:
            with full_disks(self.draws.sample([*site.disks, self.vault], self.draws.randint(1, 4))):
                time.sleep(2 * self.draws.random())

    def interrupt(self, site, within, *words):
        """Strikes in the middle of a command, and returns whether that succeeded."""
        command = site.begin(words[0], *words)
        time.sleep(within * self.draws.random())
        self.strike(site, command)
        return command.wait(120) == 0

    def repeat(self, site, *words, or_until="\0"):
        """As an operator would, while the cluster mends itself."""

        def succeeds():
            done = outcome(site.control.command(*words))
            if done.returncode != 0:
                progress("  " + done.stderr.strip().rpartition("\n")[2])
            return done.returncode == 0 or or_until in done.stderr

        wait_for(f"{words} to succeed", succeeds, 60, 1)

    def resize(self):
        """Its new base is under way as the fault comes, if not the resize itself."""
        self.memory_mib += self.draws.choice([-8, 16])
        self.interrupt(self.here, 2, "resize", "chain", "--memory", f"{self.memory_mib}MiB")

    def upgrade(self):
        if self.options.guest != "server":
            self.interrupt(self.here, 2, "upgrade", "chain", "--convert", "--", self.guest)

    def drain(self):
        host = self.here.control.status()["chain"][self.draws.choice(["primary", "witness"])]
        self.interrupt(self.here, 2, "drain", host)
        self.repeat(self.here, "drain", host, "--undo")

    def new_image(self):
        """Strikes in a merge or a renewal, or in the base that follows it."""

        def last_write():
            return max(path.stat().st_mtime for path in self.here.directory.glob("cluster/*/witness/*/image"))

        before = last_write()
        wait_for("a witness to write its image", lambda: last_write() > before, 300)
        time.sleep(2 * self.draws.random())
        self.strike()

    def back_up(self):
        file, port, last = self.vault / "backup.ccr", self.there.workload_ports[1], self.replies()[-1]
        if not self.interrupt(self.here, 0.5, "backup", "chain", file) and not file.exists():
            self.repeat(self.here, "backup", "chain", file)
        words = "create", "past", "--port", port, "--from", file
        if not self.interrupt(self.there, 1, *words):
            self.repeat(self.there, *words, or_until="exists already")
        self.audit_past(last)
        file.unlink()

    def audit_past(self, wanted):
        """Returns the number of its next reply."""
        got = (caller := Caller(self.there.workload_ports[1])).ask("audit", recall=wanted.number)
        caller.stop()
        assert got.recalled == wanted.link and not got.damaged, (wanted, got)
        self.repeat(self.there, "delete", "past", "--yes")
        return got.number

    def switch_over(self):
        self.interrupt(self.here, 0.3, "switchover", "chain")

    def go_back(self, *excuses):
        replies, port = self.replies(), self.there.workload_ports[1]
        wanted = self.draws.choice([one for one in replies if one.heard < self.archived_until])
        words = "create", "past", "--port", port, "--from", self.url, "--until", rfc3339(wanted.heard)
        done = outcome(self.there.control.command(*words))
        excuses = ["has no base for", *excuses] + ["begins only at", "is missing"] * bool(self.options.keep)
        if done.returncode != 0 and any(excuse in done.stderr for excuse in excuses):
            progress("  " + done.stderr.strip())
            self.tally["moments refused"] += 1
            return
        assert done.returncode == 0, done.stderr
        assert self.audit_past(wanted) <= 1 + max(one.number for one in replies if one.asked < wanted.heard)

    def damage(self):
        """An object that a restore does not name cannot have mattered. Only in a folder."""
        files = sorted(self.vault.glob(f"chain/{self.draws.choice(['log/*', 'p*/*', 'bases'])}/*[!w]"))
        if len(files) < 2 or self.options.keep:
            return
        file, other = self.draws.sample(files[-20:], 2)
        whole = file.read_bytes()
        at = self.draws.randrange(len(whole))
        flipped = whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1:]
        spoilt = self.draws.choice([None, whole[:at], flipped, other.read_bytes()])
        file.unlink() if spoilt is None else file.write_bytes(spoilt)
        self.go_back(str(file))
        time.sleep(DAMAGE_SHOWS_WITHIN)
        self.save_promise()
        self.check_promises()
        file.write_bytes(whole)

    def namesake(self):
        self.there.ccr("create", "chain", "--memory=64MiB", "--port", self.port(self.there), "--", "ccr-kv")
        for flags in [], ["--hand-over"]:
            done = outcome(self.there.control.command("archive", "chain", *self.to, *flags))
            assert done.returncode == 1 and "another workload of that name" in done.stderr, done.stderr
        self.there.ccr("delete", "chain", "--yes")

    def force_recovery(self):
        """All disks go back by a second or two."""
        site = self.here
        site.cut_power()
        for name, process in site.hosts.items():
            process.kill()
            shutil.copytree(site.directory / "cluster" / name / "witness", site.directory / name)
        self.settle()
        kept = self.replies()[0]
        site.ccr("switchover", "chain")  # so that the record shows what those disks lack
        time.sleep(self.draws.random())
        site.cut_power()
        for (name, process), disk in zip(site.hosts.items(), site.disks):
            process.kill()
            shutil.rmtree(disk / "witness")
            shutil.move(site.directory / name, disk / "witness")
        self.cut_callers_off()
        site.repair()
        wait_for("the refusal", lambda: "accepts the loss" in site.control.status()["chain"]["reason"])
        self.repeat(site, "recover", "chain", "--force", "--yes")
        site.control.wait_until_protected(30)
        for process in site.archivers:
            process.kill()
        self.begin_serving()
        self.recall(kept)

    def cut_callers_off(self):
        for caller in self.callers:
            caller.stop(hang_up=True)
        self.cut_off += self.callers

    def hand_over(self, must_end):
        words = "archive", "chain", *self.to, "--hand-over"
        if not self.interrupt(self.here, 1, *words) and must_end:
            self.repeat(self.here, *words)

    def take_back(self):
        self.hand_over(must_end=False)
        words = "archive", "chain", *self.to, "--take-back"
        if not self.interrupt(self.here, 0.1, *words):
            self.repeat(self.here, *words, or_until="it is not handed over")

    def take_over(self, *flags):
        site = self.there
        words = "create", "chain", "--port", self.port(site), "--from", self.url, "--take-over", *flags
        if not self.interrupt(site, 0.8, *words):
            self.repeat(site, *words, or_until="in this cluster has taken over")
        site.control.wait_until_protected(30)

    def move(self):
        self.hand_over(must_end=True)
        self.take_over()
        self.repeat(self.here, "delete", "chain", "--yes")
        for process in self.here.archivers:
            process.kill()
        self.here.archivers = []
        for caller in self.callers:
            caller.stop()
        self.whole += self.callers
        last = self.replies()[-1]
        self.here, self.there = self.there, self.here
        first = self.begin_serving()
        # Between a request and its reply, a thread may be waiting for its turn or for a window.
        slack = len(self.callers) if self.options.guest == "server" else 0
        assert last.number < first.number <= last.number + 1 + slack, (last, first)
        self.recall(last)

    def lose_site(self):
        time.sleep(self.draws.random())
        lost_at = time.time()
        self.here.cut_power()
        self.here.scope.close()
        self.cut_callers_off()
        replies, self.here.archivers = self.replies(), []
        self.take_over("--force")
        self.here, self.there = self.there, self.new_site()
        first = self.begin_serving()
        lost = lost_at - min([lost_at] + [one.heard for one in replies if one.number >= first.number])
        progress(f"  the last {lost:.2f} s are lost")
        assert lost < 1
        self.recall([one for one in replies if one.number < first.number][-1])

    def recall(self, reply):
        self.whole.append(caller := Caller(self.port()))
        assert caller.ask(recall=reply.number).recalled == reply.link
        caller.stop()

    def finish(self):
        self.go_back()
        self.here.ccr("verify", "chain")
        logs = self.vault.parent.glob("*/host?.log")
        self.tally["renewals"] = sum(log.read_text().count("a fresh image") for log in logs)
        for process in self.here.archivers:
            process.kill()  # or --keep might remove the last replies too
        for caller in self.callers:
            caller.stop()
        self.repeat(self.here, "archive", "chain", *self.to, "--hand-over")
        sent, done = trail(self.here, self.url)
        gaps = [line for line in done.stderr.splitlines() if "a gap" in line]
        assert done.returncode == bool(gaps) and all("by force" in gap for gap in gaps), done.stderr
        assert all(caller.address in sent for caller in self.callers), list(sent)
        for caller in self.whole + self.callers + self.cut_off:
            archived, got = sent.pop(caller.address, b""), bytes(caller.received)
            self.tally["bytes of trail"] += len(archived)
            if self.options.keep:
                assert got.endswith(archived) or caller in self.cut_off, caller.address
            elif caller in self.cut_off:
                assert got.startswith(archived) or archived.startswith(got), caller.address
            else:
                assert archived == got, (caller.address, len(archived), len(got))
        assert self.options.keep or not sent, list(sent)
