# Bug 1261: hand-overs through two archives left a false mark

- **Found by:** a tester's script, and by reading.
- **How it showed:** Both exited 0. After a take-back from one, the other archive stayed marked, and a take-over without force lost all later replies.
- **Cause:** The command checked for another halt at its start, and its swap then overwrote one. So did an archiver that saw a claim.
- **Fixed:** The check is part of the swap. So is the last step's: it calls the halt finished only while the log still ends with a mark, since the halt may be a later command's.
- **Test:** `test_of_hand_overs_through_two_archives_only_one_marks_its_end`.

Reading showed one more race. A primary that still had an earlier halt's record named its last epoch, and could then hear of the take-back in between, and serve. Hand-overs and `delete` now ask only a primary that has their own record. No test forces that order.
