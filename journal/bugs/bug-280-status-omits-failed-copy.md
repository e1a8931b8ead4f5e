# Bug 280: status omitted why a lapsed witness could not be copied

- **Found by:** a model tester of the core, with a tight `--disk`.
- **Cause:** the [copy of a full lapsed witness](bug-214-full-lapsed-witness.md) found no room, since an older witness of the same workload took it. Only the log said so.
- **Fix:** the bridge's problem, which `ccr status` shows, ends with that reason and each host's obstacle.
- **Not changed:** the older witness stays. Until a newer one works it may be the only copy that can be read (R11). In a rerun, the workload came back with nothing lost 5 s after room was freed.
- **Test:** `Bridging.ABridgeSaysWhyThatCopyFails` fails without the fix.
- **Cost:** none.
