# Bug 147: a failed `create --from` left its workload running

- **Found by:** a model tester of the operator's tools.
- **Cause:** closing the backup's old connections counted as serving clients.
- **Fix:** only a release to a real gateway does.
- **Test:** `test_an_interrupted_restore_leaves_nothing_though_old_connections_were_closed`.
- **Cost:** none.
