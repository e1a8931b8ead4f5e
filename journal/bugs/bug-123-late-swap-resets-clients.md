# Bug 123: a late answer from etcd to a switchover reset every client

- **Found by:** a model tester of the core.
- **Cause:** gateways left for the new primary, which did not yet know that it had won. The old one still had its lease, and retired them.
- **Fix:** [124](bug-124-reset-link-drops-clients.md) raised the wait to 5 s. For later answers, a gateway that waits tells the old primary the new record each second,
  and a primary that has heard of a later term retires nobody. It needs no etcd for that.
- **Test:** the scenario `TwoGateways.APrimaryThatTheyKnowToBeDeposedRetiresNone`, with an answer 7 s late.
- **Cost:** none.
