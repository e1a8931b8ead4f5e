# Bug 58: a crash after a reply of 300 KiB destroyed both copies in memory

- **Found by:** a model tester of the core, with the witness's machine lost.
- **Cause:** an epoch that had published any chunk was never undone, though it had published only output. The standby then ran the same input on the last whole copy.
- **Fix:** output and the count of input wait on the host until their epoch ends, so an epoch that has changed under a pool's worth of pages is always undone. For larger
  ones, a primary starts no callback unless a recorded replica has answered in its term and is well. A primary that is deposed lets its callback return before it stops,
  which also ends what was left of [62](bug-062-force-deposes-holding-primary.md).
- **Test:** `test_a_large_epoch_crashes_while_the_witness_is_lost`, `test_a_primary_that_is_deposed_in_a_large_epoch_keeps_its_copy` and
  `LastCopy.RunsNoCallbackUntilAnotherIsRecorded`.
- **Cost:** a new primary's guest starts a round trip later. Without a replica its timers wait too. A deposed copy makes way up to the hang limit later.
