# Bug 10311: a stale claim kept `recover` from bringing a workload back

**Found by** a model tester.

**How it showed.** A restored etcd had another workload's old claim on its port. Not even force got past it.

**Cause.** Every claim was believed.

**Fix.** `recover` drops a claim that its owner's sealed record lacks. See [Claims follow the record](../claims-follow-the-record.md).

**Cost.** None.

**Tests.** `NotaryClient.ClaimsAreWrittenWithTheRecordAndCountOnlyWhileItHasThem`. The tester's script is `tests/fixed_bugs/bug_10311_recover_is_refused_by_a_stale_claim.py`.
