# Bug 102: with etcd answering in 1.3 s, no failover ever came

- **Found by:** a model tester of the record.
- **Cause:** each slow read counted as time out of touch, after which a copy waits for objections.
- **Fix:** a copy that asks again at once stays in touch. Three answers that each take over 250 ms end `protected`.
- **Test:** the scenario `ASlowEtcdEndsProtectionAndStillLetsAStandbyTakeOver`.
- **Cost:** copies ask a slow etcd without a pause.
