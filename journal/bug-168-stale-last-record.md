# Bug 168: plain `recover` trusts the last record on a disk that had stopped (open)

- **Found by:** a model tester of the operator's tools.
- **Trigger:** the primary's disk stops taking writes, both replicas' hosts fail at once, and the primary goes on with two others. Then power fails, etcd is lost, the disk works again,
  and `recover` runs while the two new hosts are still away.
- **Cause:** no host of the old record could note the new one, so all three answer with the old record, exactly as after a plain power cut.
- **No fix without a worse loss:** `recover` could refuse whenever a primary's process has ended, which is [bug 36](bug-036-recover-refuses-whole-disks.md). Or the primary could record
  no new replica until an old member has noted that, which leaves the only copy in its memory. Holding only its output does not do: the new witness would restore, and go on.
- **Test:** `bug_168` in `tests/open_bugs` is expected to fail.
