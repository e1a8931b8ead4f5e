# Bug 1276: a forgotten host that returns stays forgotten

- **Found by:** a tester's script, after the fix of bug 616. After the next loss of etcd, `create` did not miss that host.
- **Cause:** `--forget-absent-hosts` erased the name from every list, and a host introduced itself only if its own list lacked it.
- **A wrong guess:** that it would do to introduce itself at every start. A host that was only frozen or cut off never starts again.
- **Fix:** no name is ever erased. The flag passes over absent hosts for this etcd only. The request still has an empty `forget`, which older hosts need, and a new host ignores an older command's. A host does introduce itself at every start, to undo what older hosts have erased.
- **Cost:** a cluster that has retired a host needs the flag after each loss of etcd.
- **Test:** `test_create_waits_for_every_host_that_is_remembered`.
