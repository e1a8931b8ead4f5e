# Bug 212: `recover --cancel-timer` was ignored once etcd had lost the record

- **Found by:** a model reader of the code.
- **Cause:** only etcd's record was asked whether the timer had halted the workload. So the guest restarted with its timer, and halted again. An objection, which replaces the halt's reason, did the same.
- **Fix:** the newest record that anybody knows decides, by its crash note.
- **Test:** `test_the_timer_is_cancelled_though_etcd_has_lost_the_record` fails without the fix. `Recovery.KnowsOfATimersHaltThatEtcdHasForgotten` adds an old record and an objection.
- **Cost:** none.
