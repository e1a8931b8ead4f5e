# Bug 1264: a damaged last object stopped the archiver for good

- **Found by:** testers.
- **How it showed:** Each new archiver exited at its start. A lost one that a base named did the same.
- **Cause:** A writer takes all that it needs from the last object.
- **Fixed:** It takes that from the last sound one, and writes behind the damage, which then gets a new base. It refuses if the object was a claim, or follows a mark and so may have been one by 0.5.0. Only bytes that were fetched and are wrong, or an I/O error, count as damage.
- **Test:** `test_an_archiver_gets_past_a_damaged_last_object`, and `DamagedEnd`.
