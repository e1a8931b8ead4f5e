# Bug 1220: a witness that is moved beside the other counts as a second disk

- **Found by:** a tester's script.
- **How it showed:** after a power cut, the home witness's folder was put on the far witness's host. The state was `protected`, with both on that host. A client was told 200, and got 100 once that disk was lost.
- **Cause:** rule R13 lets a folder move to any host, and the rules for releasing, noting and deleting count witnesses.
- **Fix:** a second witness clears an entry only from another host. The primary drops one of the two, so the other rules see one.
- **Test:** `test_a_witness_that_is_moved_beside_the_other_is_no_second_disk`.
- **Not taken:** refusing the move would block a restore where that host has lost its own witness.
