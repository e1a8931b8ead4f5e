# Bug 14002: a merge took sound output for damaged, and gave up its witness

- **Found by:** `test_power_fails_after_merges_have_left_pages_in_the_log`, in the fix of bug 10605. Both witnesses failed within 5 s, with "the output that it holds has changed in its memory".
- **Cause:** output that waits in an entry was tested by the entry's checksum. A merge reads outlines of dense entries, which have a part of the body and the checksum of the whole.
- **Fix:** a merge gives each outline a checksum of its own.
- **Test:** that one.
