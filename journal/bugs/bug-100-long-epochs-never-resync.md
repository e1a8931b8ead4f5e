# Bug 100: with epochs of 5 s no new replica was made

- **Found by:** a model tester of the core.
- **Cause:** a primary did not speak to a recruit until its log was at the end of an epoch, and an empty copy discards itself after 3 s of silence. The next recruit was placed early in the next epoch.
  A reading of the code found two more obstacles behind that one. A block that was read in mid-epoch waits at a standby for that epoch's end, and failed the resync after 10 s. And each step of 4 MiB waits for an epoch,
  so 1 GiB would have taken 20 minutes.
- **Fix:** a recruit gets heartbeats from the moment it is placed. The copy window opens only at the end of an epoch. Steps grow fourfold while that wait takes a second and leaves the links idle.
- **Test:** `LongEpochs.ARecruitWaitsForTheEndOfOne`, `Fill.AWindowThatMovesInsideALongCallbackOpensAtTheEndOfThatEpoch` and `Resync.StepsGrowWhileEachWaitsForALongEpoch` each fail without their part.
  The second replaces `AWindowOpensInsideALongCallback`, which asserted the old way. `test_a_standby_is_replaced_between_steps_of_five_seconds` runs a cluster. The tester's script passes, with steps of 13 s too.
- **Cost:** a resync still takes several epochs: about eight for 100 MiB, and one more for each fourfold size.
