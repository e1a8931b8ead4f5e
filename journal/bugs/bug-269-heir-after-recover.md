# Bug 269: 260 remained if a plain `recover` had made the bridge's record

- **Found by:** a model tester of the fix for [260](bug-260-heir-unknown-to-recover.md). A confirmed count of 6 was 1 again, "with nothing lost".
- **Cause:** that fix removes a note, so that `recover` misses the primary or standby on that host. A recovered record may have neither there.
- **Fix:** a record with a bridge counts as the last only if the bridge's host still has a note.
- **Test:** `Recovery.ARecordWithOnlyABridgeIsTheLastIfItsHostStillHasItsNote` fails without the fix.
- **Cost:** after etcd's loss, such a record needs `--force` if that host is away, or could keep no note.
