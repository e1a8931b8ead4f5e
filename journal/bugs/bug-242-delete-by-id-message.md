# Bug 242: `delete ID` said that the name was deleted, while a namesake lived on

- **Found by:** a model tester of the operator's tools.
- **Cause:** its messages and its event used only the name.
- **Fix:** given an id, they use the id.
- **Test:** `HostsWord.DeleteByIdDoesNotCallANamesakeDeleted` was seen to fail without the fix.
- **Cost:** none.
