# Bug 10305: after a restore of etcd, two workloads got one address

**Found by** a model tester.

**How it showed.** The records came back without their claims. An old port stayed refused, and a new address was given away while its owner was down.

**Cause.** `put_back` wrote only the record, and `create` asked hosts only for records that etcd lacked altogether.

**Fix.** A record is put back with its claims, and a claim that its owner's record lacks is void. `create`, `set` and `apply` also compare with every record in etcd, and every later one that a notary holds. See [Claims follow the record](../claims-follow-the-record.md).

**Cost.** `set --port` and `set --address` ask every host, and after a restore of etcd wait for absent ones, as `create` does.

**Tests.** `NotaryClient.ClaimsAreWrittenWithTheRecordAndCountOnlyWhileItHasThem`. The tester's script is `tests/fixed_bugs/bug_10305_restored_etcd_keeps_old_claims.py`.
