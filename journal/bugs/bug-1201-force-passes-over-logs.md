# Bug 1201: force passed over stopgap logs that held confirmed replies

- **Found by:** reading the planner, after a model tester had seen force lose more than it needed to.
- **Trigger:** the lagging witness is lost, and the other has gone back, has a damaged log, or was filled but had not caught up. A stopgap log holds all that it lacks.
- **Cause:** force offered logs only to witnesses that a plain recovery would trust, and did so before it salvaged damaged ones.
- **Fix:** force lays logs on any witness of the same image, also on a salvaged one. It names each log or failed copy whose later entries it cannot take.
- **Tests:** `test_force_lays_the_log_on_the_only_witness_that_is_left`, `NotarisedRecovery.Bug1201*`.
- **A trap:** the notes prove nothing if the witness that went back reaches them. Its rehearsed extension does reach them, which would have turned a safe plan into a forced one. So that test looks at where the copy really ends.
- **What is left:** no log is laid on a copy in memory, or on an image from before an upgrade. Force names such a log before it acts, and the log is kept.
