# Bug 214: a lapsed witness with a full disk cannot take its bridge (open)

- **Found by:** a model reader of the manual, which admitted it.
- **Trigger:** the witness's disk fills, so a bridge backs replies. The primary and the standby both end before a new witness is recorded, which takes up to 30 s and a fill where no host is spare.
- **Effect:** the workload is down until that disk has room for the bridge. `status` says so, and nothing is lost.
- **Cause:** a restore reads one witness, so the bridge's entries must first be stored there.
- **Test:** `bug_214` in `tests/open_bugs` is expected to fail.
