# Bug 244: a witness whose disk has no inodes left stays `protected` (open)

- **Found by:** a model tester of the fix for [219](bug-219-full-witness-stays-protected.md).
- **Cause:** that fix looks only at free bytes. The takeover's record needs a new file, so the witness fails with the primary, and replies wait for a new replica.
- **Fix:** none yet. `statvfs` has the free inodes, where `f_files` is not 0.
- **Test:** none yet.
