# Bug 185: a witness stayed on the only host that could take the standby

- **Found by:** a model tester of the operator's tools.
- **Cause:** nothing moved a replica of a workload that was not protected.
- **Fix:** after 3 to 6 s without a standby, the witness moves if that makes room.
- **Test:** `Moves.AWitnessLeavesTheOnlyHostForAStandby`, and `test_a_witness_leaves_the_only_host_that_can_take_the_standby`.
- **Cost:** every host now looks at its primaries once a second.
