# Bug 215: a guest that died outside its callbacks was restarted for ever

- **Found by:** a model's reading of the code.
- **Cause:** `Blame` knew two suspects, the timer and the input under test. A timer that overwrites the runtime's memory kills the guest as the epoch closes, where neither is running.
  With input waiting, that connection was blamed again and again, although no callback ran for it any more.
- **Fix:** such a death counts if it comes soon after the last crash, and the guest has served nobody in that term. The fifth in a row halts the workload, and `ccr recover --cancel-timer` applies.
  A connection that is already closed without callbacks is no suspect. Kills of a guest between callbacks still only restart it, since they may stop at any time.
- **Test:** `RuntimeDeaths.TheFifthInARowHalts` and `TheyEndThoughInputWaits` fail without the fix. Two more scenarios show what must not halt.
  On a cluster, a timer that garbled the undo log had ten terms in 12 s before the fix. After it the workload halted in the fifth, and `--cancel-timer` brought it back with its client.
- **Cost:** one innocent connection may be closed before the halt.
