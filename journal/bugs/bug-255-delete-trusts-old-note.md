# Bug 255: after etcd's loss, `delete` succeeded on one host's old note

- **Found by:** a model tester of the operator's tools.
- **Cause:** [bug 220](bug-220-delete-trusts-restored-record.md)'s check was skipped if neither etcd nor any copy had a record, and then the note counted as the last one.
- **Fix:** the check runs whenever etcd has gone back.
- **Test:** `HostsWord.DeleteDoesNotTakeOneHostsOldNoteForTheLastRecord` was seen to fail without the fix.
- **Cost:** deleting a workload of which only a note is left exits with 1, though it is deleted.
