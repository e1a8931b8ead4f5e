# Bug 33: a learner of etcd 3.6 was taken for a final refusal

- **Found by:** earlier checks.
- **Cause:** it answers with HTTP 400.
- **Fix:** that answer is passed over.
- **Test:** `EtcdLearner.IsPassedOver`, with a mock. etcd 3.6 itself has not been run.
- **Cost:** none.
