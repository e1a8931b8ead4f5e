# Bug 1263: going back by force passed for a hand-over

- **Found by:** testers.
- **How it showed:** After `create --until TIME --take-over --force` behind a hand-over, `replies` called the seam clean and exited 0, though replies had been given up.
- **Cause:** Readers looked only at the mark before the claim.
- **Fixed:** A claim says whether it needed force. A successor that was recovered by force before its first object begins with a gap.
- **Test:** `test_going_back_by_force_is_no_hand_over`, and `Marks.NorForOneThatWasRecoveredByForceBeforeItsArchiverCame`.
