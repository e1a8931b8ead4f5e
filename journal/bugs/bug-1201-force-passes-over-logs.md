# Bug 1201: force passed over stopgap logs that held confirmed replies

- **Found by:** reading the planner, after a model tester had seen force lose more than it needed to.
- **Trigger:** the lagging witness is lost, and the other has gone back, has a damaged log, or was filled but had not caught up. A stopgap log holds all that it lacks.
- **Cause:** force offered logs only to witnesses that a plain recovery would trust, and did so before it salvaged damaged ones.
- **Fix:** force lays logs on any witness of the same image, also on a salvaged one. It names each log or failed copy whose later entries it cannot take.
- **Tests:** `test_force_lays_the_log_on_the_only_witness_that_is_left`, `NotarisedRecovery.Bug1201*`.
- **A trap:** the notes prove nothing if the witness that went back reaches them. Its rehearsed extension does reach them, which would have turned a safe plan into a forced one. So that test looks at where the copy really ends.
- **What that left:** no log can be laid on a copy in memory, or on another image. Force named such a log, and went on: from 151, where a client was told 350.
- **Second fix:** force refuses while such a log or a failed copy goes further, and names the log's files. To move them away gives their replies up.
- **Another trap:** a host listed a log from memory until it restarted, and a restart would destroy the standby that force needs. So it now looks twice a second for files that are gone, and lists them again if they return.
- **A wrong guess:** that force should refuse for every log that goes further. A damaged file has entries on both sides of the damage, so moving it away would lose the ones that force can take. Such a file is only named. Nor does it refuse for a witness whose fill never ended, which no mending makes whole.
- **Its tests:** `test_force_refuses_until_a_log_that_joins_no_copy_is_moved_away`, `StopgapLogs.OneThatIsMovedAway*`.
