# Bug 16201: neighbours' output fills every disk

- **Found by:** a script that tried other triggers for bugs 11203 and 11204.
- **How it showed:** clients of three workloads on the same disks asked for much at once, mostly zeros. A client that read its replies had none in 20 s. That was one run on a crowded machine, and was not traced further.
- **Cause:** as for those two. Zeros take no room in the log, but all of theirs in a manifest.
- **Fix:** each witness of a disk offers [an equal part](../room-for-the-checkpoint.md#how-much-to-offer) of it.
- **Tests:** `AllWitnessesCanKeepTheCheckpointsThatTheyHaveOffered`, and the script in `tests/fixed_bugs`.
