# Bug 884: `delete` trusted an unfinished hand-over

- **Found by:** a tester's script, `archive-delete-trusts-an-unfinished-hand-over`.
- **How it showed:** The store went away in a hand-over, which was interrupted. `delete` then exited 0, and 119 replies were lost.
- **Cause:** The record said "handed over" from the halt on, before the last replies were stored.
- **Fixed:** `handed_over` has a remark until the end is marked, and `delete` refuses while it does. A new field would have been dropped by 0.5.0.
- **Test:** `test_delete_refuses_after_a_hand_over_that_has_not_finished`.
