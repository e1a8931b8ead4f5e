# Bug 192: four failed witnesses made their host refuse standbys

- **Found by:** a model tester, by reading the code.
- **Cause:** Every replica that was not whole counted as a resync under way, also one that waited for room on its disk.
- **Fix:** Only those count that are still being filled.
- **Test:** `test_the_last_witness_goes_on_once_its_disk_has_a_little_room`.
- **Cost:** None.
