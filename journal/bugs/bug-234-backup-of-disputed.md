# Bug 234: `backup` did not say that `verify` had found the copies to differ

- **Found by:** a model tester of the operator's tools, as a lead.
- **Cause:** it did not read the record's dispute.
- **Fix:** it warns that the file has the witness's state. It does not refuse, since a backup is most wanted just before a choice destroys one side.
- **Test:** `HostsWord.BackupWarnsOfCopiesThatDiffer` was seen to fail without the fix.
- **Cost:** none.
