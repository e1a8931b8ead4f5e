# Bug 13101: whoever could write to etcd could roll a workload back

**Found by** a model tester, from a lead of bug 10310.

**How it showed.** A forged record looked like a forced recovery from a witness that had been replaced. When that witness's host returned, a count of 100 was 10, the state was `protected`, and both folders that had 100 were deleted.

**Cause.** That of bug 10310. A new generation also voids notes, floors and the gateways' evidence, and notaries spread it by themselves.

**Fix.** The proof covers the whole record, and nobody signs one that lacks it, whichever sealers it names. See [Proof of the secret](../proof-of-the-secret.md).

**Cost.** Such a record stops the workload until it is taken out of etcd, since it may be a real forced recovery by 0.6.0.

**Tests.** `NotaryClient.AForcedRecordWithoutAProofOnlyStopsTheWorkload`. The tester's script is `tests/fixed_bugs/bug_13101_etcd_writer_rolls_a_workload_back.py`.
