# Bug 43: a primary that died just after a queue cost 2 s more

- **Found by:** runs on slow links.
- **Cause:** a standby whose path had been strained waited 2 s before it even asked the witness.
- **Fix, in part:** it asks all the same, five times a second. The witness's "no" has already allowed for any queue that the witness saw, so the standby then takes over after 600 ms.
- **Test:** `Queue.OneThatOnlyTheStandbyHasSeenDelaysNoFailoverPastASecond`. `TheWitnessRestoresIfThatStandbyDiesToo` needed the standby to wait a second, and now kills it after 450 ms. `SoDoesOneThatFindsEtcdAgainAfterTheWitness` takes its place in showing that the standby goes first.
- **Still open:** if the queue is the primary's own, both replicas have seen it, and its death looks like the next stop of that link. Taking over sooner would fail over live primaries on full links ([45](bug-045-queue-at-one-stroke.md)).
  The state is not `protected` then, nor while etcd is down. `OpenBug.Number43ThePrimaryDiesBehindItsOwnQueue` is expected to fail.
