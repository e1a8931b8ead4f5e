# Bug 10312: a deleted workload kept an address for good

**Found by** a model tester.

**How it showed.** `set --address` was killed, the workload was deleted, and no command could free the address.

**Cause.** The claim was written before the swap, and `delete` swept only ports.

**Fix.** No claim is written before its swap, a deleted owner's is void, and `delete` sweeps both kinds. See [Claims follow the record](../claims-follow-the-record.md).

**Cost.** None.

**Tests.** `NotaryClient.ClaimsAreWrittenWithTheRecordAndCountOnlyWhileItHasThem`. The tester's script is `tests/fixed_bugs/bug_10312_delete_leaves_an_address_claimed_for_good.py`.
