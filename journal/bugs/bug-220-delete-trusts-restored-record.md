# Bug 220: `delete` trusted a restored etcd's old record, and succeeded while the workload served

- **Found by:** a model tester of the operator's tools.
- **Cause:** hosts that the workload had left said that they had no copy, and that counted as proof that it had stopped.
- **Fix:** once etcd has gone back, `delete` follows the hosts' notes to the newest record, as `recover` does. It succeeds only if that record's primary was running and has stopped, or all its members answer.
- **Tried:** taking it as deleted wherever its hosts had no note of it. A second model tester showed that wiped hosts have none either.
  Then only if a copy was left over too. But a workload that has moved on can leave an old witness behind, and the evidence is then the same.
- **Test:** `HostsWord.DeleteTakesNoWordOfHostsThatAWorkloadHadLeftBeforeEtcdWentBack` fails without the fix. `Recovery.HostsThatKnowNothingDoNotProveThatAWorkloadHasStopped` has the wiped hosts and the witness, and `test_a_folder_whose_tombstone_is_lost_is_named_and_goes_at_a_second_delete` has them on real processes.
- **Cost:** such a delete takes 2 s more, and exits with 1 while a member is away. It also exits with 1 when it removes what an earlier delete has left over.
