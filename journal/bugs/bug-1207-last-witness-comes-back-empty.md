# Bug 1207: a power cut that costs the only witness in sync needs an operator (open)

- **Found by:** reading the manual, which also said that one empty disk needs none.
- **Cause:** only `ccr recover` lays [stopgap logs](../stopgap-logs.md) on a laggard. It loses nothing. With three notaries, two restarted ones are no quorum, so it takes `--force`.
- **Weighed, and not built:** a laggard's host could run the safe plan by itself. The planner and its steps would have to move out of the command.
- **Test:** `Stopgaps.OpenBug1207*` is expected to fail.
