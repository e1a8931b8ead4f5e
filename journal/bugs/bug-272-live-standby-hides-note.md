# Bug 272: plain `recover` refused a live standby whose mirror was the bridge

- **Found by:** a model tester of the fix for [269](bug-269-heir-after-recover.md), which caused it.
- **Cause:** a host does not report the note of a copy that is running, and that fix took it for removed.
- **Fix:** such a copy stands in for its note.
- **Test:** `Recovery.ALiveStandbySpeaksForTheNoteBesideItsMirror` fails without the fix.
- **Cost:** none.
