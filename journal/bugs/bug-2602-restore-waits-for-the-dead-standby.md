# Bug 2602: a restored workload waits for its dead standby (open)

- **Found by:** the set-up of bug 801's script, in every run. 59e814cd got past it in its one run.
- **How it shows:** both witnesses' hosts share a disk. All hosts restart, and the standby's comes back with an empty disk of its own and no room for a witness. The workload is restored, and stays `holding: waiting for standby`. The new standby's resync begins, and never ends. Nothing is lost.
- **Cause:** not traced. A guess: replies need a stopgap log on the second disk, and the dead standby stays in sync since it counts as able to keep one.

`tests/open_bugs` shows the bug.
