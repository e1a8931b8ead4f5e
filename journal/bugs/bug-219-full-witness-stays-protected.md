# Bug 219: a quiet witness on a full disk stayed `protected`, and failed with the primary

- **Found by:** a model tester of the core, beside the fix of [122](bug-122-idle-witness-dead-disk.md).
- **Cause:** its log had room, so nothing failed. But a takeover changes the record, and a witness that cannot store its record takes no entries.
- **Fix:** a witness looks at its disk's free room twice a second, and reports under 1 MiB. That ends `protected`, and another witness is filled before this one goes.
- **Rejected:** letting the probe's ENOSPC fail the store. With no other disk, that would hold replies which the log still has room for, and a busy witness never probes.
- **Test:** `test_an_idle_witness_whose_disk_fills_ends_protection`. Without the fix both cases stay `protected`.
- **Cost:** one more value of readiness, which older primaries ignore. A user's quota is not seen.
