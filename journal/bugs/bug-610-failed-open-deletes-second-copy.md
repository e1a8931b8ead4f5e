# Bug 610: one failed read made a host delete a copy that the stopgap logs needed

- **Found by:** a tester's script.
- **How it showed:** one read failed with EIO as a dropped witness's host started. A second later it removed the sound copy, and one lost disk then took the workload.
- **Cause:** `Custody::judge` was content with one successor, and never opened a folder again that it took for lost.
- **Fix:** it asks [the one rule](../two-disks.md), and tries the folder again for as long as it stays.
- **Test:** `test_a_dropped_witness_stays_though_it_does_not_open`.
