# Bug 270: a slow copy of a witness removed a later copy's note

- **Found by:** a model tester of the fix for [260](bug-260-heir-unknown-to-recover.md), which caused it.
- **Cause:** the copy outlived its bridge, and then removed whatever note its host had. After etcd's loss, plain `recover` refused with every disk whole.
- **Fix:** it removes no note of a later term than its bridge's.
- **Test:** `LastRecords.AnEarlierTermsBridgeRemovesNoLaterNote` fails without the fix.
- **Cost:** none.
