# Bug 10310: whoever could write to etcd could open a private port

**Found by** a model tester.

**How it showed.** Two writes added a port to a record. The notaries signed it, and a stranger read an `--env` secret there. The same would have rolled a workload back, by naming an old witness.

**Cause.** Whoever found a half-signed swap had it signed, and nothing showed who had written it.

**Fix.** Each record in etcd carries a proof by the secret. Nobody asks for the first signature on one that lacks it, and the notaries' last record replaces it. Force takes nothing from it. See [Proof of the secret](../proof-of-the-secret.md).

**Cost.** 43 bytes in each record. One more round trip to finish a swap of 0.6.0.

**Tests.** `NotaryClient.ARecordFromAWriterWithoutTheSecretIsReplacedAndNeverSigned`, the two after it, and `NotarisedRecovery.TakesNothingFromARecordThatLacksAProofAndThatNoHostHolds`. The tester's script is `tests/fixed_bugs/bug_10310_etcd_writer_opens_a_private_port.py`.
