# Bug 1240: more restarts succeeded though they dropped a save

**Fixed.** 0.5.0 checked no save at all, and the fix of bug 625 missed these. Testers' scripts found those with a star, and reading the code found the rest.

In each, `upgrade --restart` exited with 0, and confirmed data was gone. [dying-servers.md](../dying-servers.md) has the design.

| What the old program met | Cause | Now |
|---|---|---|
| A `pwrite` that fitted in part * | Only a write of no byte was reported | A short one is too |
| A call that ccr lacks *, also in a child | The host took it for harmless | The restart fails, but for a list of calls that no save needs |
| No descriptor for its file | `EMFILE` was not reported | It is, for any call |
| A child that crashed, failed or found no memory | A child's refusals reached nobody | Its end is a setback |
| Any lack of room before SIGTERM | The copy is a new process, and knew none | Setbacks are state |
| A child that was still saving *, or any child under 0.5.0's runtime * | An orphan from before the signal was excused | The end waits 30 s for it, and any orphan fails the restart |
| A second SIGTERM, after `ccr signal` * | The restart always sent its own | It fails for a minute after the first, and later if the second would be fatal |
| A peer's answer that was on its way * | Only the copy's own writes counted | The restart fails if the program waits while a peer owes an answer |
| A halt on a full heap * | A halted program got no signal | The restart fails, and names `ccr resize` |
| A graceful close after its last output * | The reset after 2 s dropped that output | A client that was sent anything gets an orderly end |
| Its own files under `proc/` * | The whole folder was left out | Only `proc/self/maps` is |

The price is restarts that fail though the save was good, as after a call that the program did without. `ccr signal TERM --force` first gets past those.

`test_a_restart_notices_a_save_that_the_program_let_fail` and the two tests after it show them, with `test_a_bad_request_or_a_full_heap_costs_it_no_memory` and `SaveRecord.AChildFinishesItsSaveAfterItsParentHasEnded`.

A program that 0.5.0 linked reports no setback, and the host took its silence for a clean record: 200 of 300 confirmed writes went. A program must now say that it has none, or the restart needs `--force`. `RestartDoubts.AProgramThatReportsNothingCountsAsHavingASetback` shows it.
