# Bug 277: a failed running check left the witness unreadable

- **Found by:** a model tester of the core, who flipped a bit in the primary and later cut the power.
- **Cause:** the standby failed the page's check and was refilled. The same check was in the witness's log, where only a replay tests it. So the state was `protected`, and no restore, backup or forced recovery could read that witness.
- **Fix:** when a standby fails a check, the primary asks the witness for a digest. If that replay fails too, the witness is replaced as damaged.
  A copy that has shown damage now replays before it opens again, so `recover` sees it as damaged, and a salvage passes over checks. `--force` then keeps every epoch.
- **Tried:** on paper, restores that ignore the check. The witness may be the copy that is wrong, as after a store that the guest did not declare, so that choice stays the operator's.
- **Test:** `test_a_witness_that_shares_a_failed_check_is_replaced_too` and `StoreTest.ACopyThatFailsAPagesCheckStaysClosedAndIsSalvagedWhole` fail without the fix. The tester's script passes.
  With no standby at the flip, `recover --force` brought back the last count and the value from before the flip.
- **Cost:** a replay on the witness for each such standby, and for each opening after damage. Replies wait while a failed witness is replaced.
  A check that no standby sees still goes unnoticed until a merge or `verify`, and a power cut before that needs `--force`.
  So does a primary that dies just after the failed check, as a second model tester showed. No confirmed count was lost.
