# Bug 1271: a failed check left an archive that looked well and did not restore

- **Found by:** a tester's script, after the fix of bug 615.
- **How it showed:** A bit flipped on the primary, and the operator ran `ccr switchover`. The lag was under 1 s, but `create --from` failed with "page 7484 differs from the primary's".
- **Cause:** The primary's hash of that page is in the archive's log, and stops every restore across it. Such witnesses used to be replaced, which made a gap and so a new base. Now they stay.
- **Fixed:** A witness tells the archiver the last entry whose check it failed. The log's header keeps that, or the end of a dispute, as `diverged_at`. The audit takes an older base for damage, so the lag is unknown until a new one is stored.
- **Rejected:** Watching only the record's dispute, which misses one that passes while no archiver runs.
- **Test:** `Health.AFailedCheckIsDamageUntilABaseFollowsIt` and `Health.SoIsTheEndOfADispute`.
- **Cost:** A base after each failed check of a witness, and after each dispute. [Bug 1275](bug-1275-no-restore-across-a-wrong-hash.md) is what is left.
