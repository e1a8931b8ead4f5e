# Bug 101: a client that retried a crashing request cancelled every resync

- **Found by:** a model tester of leads. Its script passed once, and the bug was listed as no longer showing. Nothing had cured it: run again, the script began 105 resyncs in 60 s.
  It passes only if one resync fits between two retries.
- **Cause:** a crash ends the term, and the recruit, its resync and the search for a host ended with it.
- **Fix:** they now belong to the copy, and outlast a restart in place. The resync may have read writes that the restart undid, so the host sends those pages whole.
  The new guest gets the copy window before it runs.
- **Test:** `test_a_resync_outlasts_crashes_and_keeps_none_of_their_writes`, and the scenario `Crashes.CancelNoResync`.
- **Cost:** a crash during a resync sends its epoch's pages whole: at most 40 MiB. A crash that is too large to undo still ends the resync, with the primary's copy.
