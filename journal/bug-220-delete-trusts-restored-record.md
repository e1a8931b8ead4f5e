# Bug 220: `delete` trusted a restored etcd's old record, and succeeded while the workload served

- **Found by:** a model tester of the operator's tools.
- **Cause:** hosts that the workload had left said that they had no copy, and that counted as proof that it had stopped.
- **Fix:** once etcd has gone back, `delete` follows the hosts' notes to the newest record, as `recover` does. It succeeds only if that record's primary was running and has stopped, all its members answer, or a leftover copy's other hosts have forgotten it.
- **Tried:** taking it as deleted wherever its hosts had no note of it. A second model tester showed that wiped hosts have none either.
- **Test:** `HostsWord.DeleteTakesNoWordOfHostsThatAWorkloadHadLeftBeforeEtcdWentBack` fails without the fix. `Recovery.HostsThatKnowNothingDoNotProveThatAWorkloadHasStopped` has the wiped hosts.
- **Cost:** such a delete takes 2 s more, and exits with 1 while a member is away.
- **Still open:** a workload looks deleted if it left an old witness behind, and its other old hosts were wiped or run 0.3.2. The expected failure is `Recovery.OpenBugNumber220AWitnessThatWasLeftBehindPassesForADeletion`.
