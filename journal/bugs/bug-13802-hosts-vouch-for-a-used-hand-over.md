# Bug 13802: the old hosts vouched for a hand-over that another site had used

**Found by** a model tester. The store went back to a hand-over that west had taken up. A second take-over passed without force, answered 1 where 201 was confirmed, and both served.

**Cause.** Only a forced take-over told the old hosts, and the check of the mark ignored their ledgers.

**Fix.** Every take-over tells them. A claim that they know, with a count above the store's, makes a take-over need force and a take-back refuse. If they were away at the first take-over, and no archiver of theirs saw its claim, they still vouch.

**Cost.** A take-over without force waits once more for absent hosts before it exits.

**Test.** `test_hosts_remember_a_hand_over_that_was_used`.
