# Bug 256: `delete NAME` took an earlier namesake whose leftover had objected

- **Found by:** a model tester of the operator's tools.
- **Cause:** it looked for namesakes only if the record predated a restore, and an objection is written after one.
- **Fix:** it looks whenever etcd has gone back. Given an id, its question now shows that id and the port.
- **Test:** `HostsWord.DeleteDoesNotTakeALeftoverThatHasObjectedForItsNamesake` was seen to fail without the fix.
- **Cost:** none.
