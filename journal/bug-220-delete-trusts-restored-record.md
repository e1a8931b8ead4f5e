# Bug 220: `delete` trusted a restored etcd's old record, and succeeded while the workload served

- **Found by:** a model tester of the operator's tools.
- **Cause:** hosts that the workload had left said that they had no copy, and that counted as proof that it had stopped.
- **Fix:** once etcd has gone back, `delete` follows the hosts' notes to the newest record, as `recover` does. It succeeds only if that record's primary was running and has stopped, all its members answer, or its hosts know it as deleted.
- **Test:** `HostsWord.DeleteTakesNoWordOfHostsThatAWorkloadHadLeftBeforeEtcdWentBack` fails without the fix.
- **Cost:** such a delete takes 2 s more, and exits with 1 while a member is away. Old hosts of 0.3.2 keep no notes, so a workload that has left only such hosts still looks deleted.
