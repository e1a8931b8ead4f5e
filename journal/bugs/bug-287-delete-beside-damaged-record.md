# Bug 287: after etcd's loss, `delete` succeeded on the word of a witness that had lost its record

- **Trigger:** etcd is lost, and the hosts that serve cannot reach the new one. A former witness can, and its `record` file is damaged. `ccr delete` said "deleted" and exited with 0, while clients were still answered.
- **Cause:** `delete` asked whether every member of the newest known record had answered. That witness knew only the workload's settings, so its record had no members, and nobody was missing.
- **An earlier fix is lost,** with those of [285](bug-285-recover-misses-heir.md) and [286](bug-286-recover-drops-recovered-side.md). Only one sentence of its report survived. The trigger above and this fix were worked out anew from that, and may differ from the first.
- **Fix:** `delete` and `recover` now share one function that finds the last record, and no record proves nothing. `delete` claims success only if a quorum of notaries has named that record the last, and a majority has stored the deletion.
  Otherwise it still deletes, but exits with 1 and says that the workload may be serving.
- **Tests:** `test_delete_does_not_take_the_word_of_a_witness_that_has_lost_its_record`, with that host's notary and without, and `NotarisedRecovery.AWitnessThatHasLostItsRecordProvesNothing`.
