# Bug 1207: a power cut that costs the only witness in sync needs an operator

- **Found by:** reading the manual, which also said that one empty disk needs none.
- **Cause:** only `ccr recover` lays [stopgap logs](../stopgap-logs.md) on a laggard. It loses nothing. With three notaries, two restarted ones are no quorum, so it takes `--force`.
- **Fix:** the laggard's host runs that safe plan itself, once it has had no primary for 30 s and the last witness's host says that it has lost its copy. The command hands the host a function, so the planner did not have to move.
  It carries out no plan that would also end a halt or put a record back.
- **Why 30 s:** a try asks every host, and the disk may only be waiting to be mounted. Tries then come at intervals that double.
- **What is left:** with three notaries it still takes `--force`, and a host that never returns still takes the command.
- **Test:** `test_a_power_cut_that_costs_the_last_witness_needs_no_operator`.
