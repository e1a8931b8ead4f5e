# Bug 244: a witness whose disk had no inodes left stayed `protected`

- **Found by:** a model tester of the fix for [219](bug-219-full-witness-stays-protected.md).
- **Cause:** that fix looked only at free bytes, and a takeover's record needs a new file. It also used a value of readiness that a primary of 0.3.2 ignores.
- **Fix:** under 8 free inodes a witness's disk counts as full, and under 64 a host takes no new witness. To a primary of 0.3.2, a full witness reports a slow link, which ends `protected`.
- **Tried:** on paper, reporting a stall to 0.3.2. It would then give the witness up, even where no other disk has room.
- **Test:** `test_a_witness_whose_disk_runs_out_of_inodes_ends_protection` and `Peers.AnOldPrimaryHearsOfAFullWitnessInWordsThatItKnows` fail without the fix. A real primary of 0.3.2 was tried outside CI.
- **Cost:** a primary of 0.3.2 blames the link, feeds its guest in turns, and does not replace that witness.
