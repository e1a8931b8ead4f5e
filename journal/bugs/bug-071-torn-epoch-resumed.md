# Bug 71: a standby that had failed on a damaged spill became primary on half an epoch

- **Found by:** a model tester of faults in the field.
- **Cause:** applying its last epochs stopped at the damage, and nobody looked at the outcome.
- **Fix:** `Replica::bequeath` can fail, and that copy then steps aside for the witness.
- **Test:** `SpillingStandby.DoesNotTakeOverOnHalfAnEpoch`.
- **Cost:** that failover is a restore.
