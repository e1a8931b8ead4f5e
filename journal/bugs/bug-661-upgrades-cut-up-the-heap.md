# Bug 661: an upgrade in place split the heap's free memory for good

- **Found by:** a tester's script. After 130 of 256 MiB had been used and freed, `malloc` of 140 MiB failed in an empty heap.
- **Cause:** The new program started at the heap's high-water mark, and what libc allocates then is never freed.
- **Fix:** It starts at the first page from which the heap is free and cleared to its end. If a quarter of that last run is still being cleared, the state is converted.
- **Tests:** `test_an_upgrade_in_place_leaves_free_memory_in_one_piece`.
