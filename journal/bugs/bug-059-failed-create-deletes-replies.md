# Bug 59: a failed `create` deleted a workload that had confirmed replies

- **Found by:** a model tester of the operator's tools.
- **Cause:** its undo asked nobody.
- **Fix:** the primary must agree to be withdrawn, which it does only if it has released nothing. Nothing is undone if etcd has gone back.
- **Test:** `test_an_interrupted_create_keeps_a_workload_only_if_it_has_answered`.
- **Cost:** such a workload stays until it is deleted.
