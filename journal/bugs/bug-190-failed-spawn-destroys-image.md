# Bug 190: a guest that could not start cost its copy the image

- **Found by:** a model tester, by reading the code. A model developer reproduced it with a data disk remounted `noexec`.
- **Cause:** A standby that could not park a guest counted as broken, and a new primary that could not resume one closed its copy. Either may have been the last whole image.
- **Fix:** The standby refuses its primary, which replaces it, but stays whole and tries again each second. The primary stops, and stays as a spare that `ccr recover --force` can use if no other copy takes over.
- **Test:** `test_a_standby_that_cannot_start_its_guest_keeps_the_last_image`.
- **Cost:** The other copies wait for that primary's silence, where they used to see at once that it was gone.
