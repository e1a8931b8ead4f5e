# Bug 10405: two sites won a take-over in a store that had been caught

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An archiver caught the store, and passed it after a restart. Two take-overs then both exited with 0.
- **Cause:** The finding lived in one process, and a claim rested on the store's conditional write alone.
- **Fix:** A caught store gets a mark. And each winner leaves an object of its own, and lists those: the later of two sees the other, and loses.
- **Cost:** A write and a listing for each claim. An operator must remove the mark.
- **Test:** `ClaimsSimulation`, and `test_a_store_that_was_caught_once_passes_no_later_race`.
