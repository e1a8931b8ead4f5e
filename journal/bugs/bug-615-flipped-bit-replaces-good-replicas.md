# Bug 615: a flipped bit on the primary replaces sound replicas

- **Found by:** a tester's script.
- **How it showed:** one bit of a confirmed value flipped on the primary. Within seconds all three replicas had been refilled from it, the state was `protected`, and `verify` passed.
- **Cause:** a replica that failed a page's check took itself for damaged. But the check shows only that two pages differ.
- **Fix:** such a replica goes on, **in doubt**, and asks the primary's host to compare all copies.
  - If another copy equals it, it is cleared. If that is not the primary, a dispute opens, and only the operator settles it.
  - If two others were read and neither equals it, it is damaged, as before. Otherwise it asks again each second.
  - A standby in doubt is not ready, and its image runs no guest. A witness in doubt puts its merges off. Once cleared it merges at once, since the check would stop a restore.
  - A first `verify` no longer replaces two witnesses that agree. The standby may have been filled since the flip.
- **Tests:** `test_replicas_that_share_a_failed_check_stay_until_an_operator_chooses`, `test_a_standby_that_alone_fails_a_check_is_replaced`, `Appeal`, `Outvoted`, and `ACopyThatIsClearedOfAFailedCheckMergesItAway`.
- **Cost:** up to three comparisons for a flip. A damaged standby is replaced one comparison later. A guest that fails to declare a store now ends in a dispute, where its replicas used to be refilled.
- **Options not taken:** ignoring checks in stored logs would let a restore serve a witness that really is wrong. Keeping a bad check out of the logs would need the standby's verdict before each append.
- **What is left:** a flip spreads if the guest reads it, or if a write, a fill or a renewal copies it, before a check has reached its page. By the code, a power cut between the check and the merge calls for `recover --force`, which loses nothing. An archive's log keeps the check, and a restore across it has not been tried.
