# Bug 450: a create that etcd cut short could not be repeated

- **Found by:** stalling etcd during `ccr apply`.
- **Cause:** etcd took the record, but the host heard no answer and discarded its guest. The command could not undo it either. The workload was then `down` for good, and its name taken.
- **Fix:** `create` and `apply` replace a record that the notaries call the last, that is in its first term, names no replica, and whose primary's host has no copy. Such a workload has released nothing, since that needs a recorded witness.
- **Test:** `test_apply_finishes_a_create_that_left_only_a_record`.
- **Left:** without notaries, or while that host is away, the command says that the workload is down, and it takes `ccr delete`.
