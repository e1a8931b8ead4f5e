# Bug 718: a second hand-over hung

- **Found by:** a tester's script, `archive-second-hand-over-hangs`.
- **How it showed:** One that began just before another's mark had not ended after 75 s.
- **Cause:** It waited for its own last epoch, which is never shipped behind a mark.
- **Fixed:** Each wait also ends at a mark of the same claim.
- **Test:** `test_hand_overs_that_overlap_all_end_and_carry_the_settings`.
