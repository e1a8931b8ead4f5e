# Bug 257: the move of an unreached standby chose between copies that differ

- **Found by:** a model tester of the fix for [238](bug-238-unreached-standby-stays.md).
- **Cause:** that move replaced a right standby by a copy of an outvoted primary, as could any move that was under way. `switchover` then kept the wrong state, as it did after the standby's death.
- **Fix:** while copies differ, the primary refuses to replace a replica that is well, whoever asks, and gives up a move that has begun. `switchover` refuses once only the witness has the replicas' state.
- **Test:** both tests of `Outvoted` fail without the fix.
- **Cost:** until the operator chooses, a workload whose gateways reach no copy stays unserved, and a witness does not make way for a standby.
