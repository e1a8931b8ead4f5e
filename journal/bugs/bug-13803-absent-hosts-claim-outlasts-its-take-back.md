# Bug 13803: a host that had missed a take-back halted the workload when it returned

**Found by** a model tester. After a take-back and `--forget`, a host that had been down became the standby, and the workload halted for good.

**Cause.** The other hosts forgot the take-back once its archive was given up.

**Fix.** They keep it until the workload is deleted. They forgot it so that a new archive at that URL could count anew. So a claim from the store now takes on the ledger's higher count, and no trade can end it.

**Cost.** Some 80 bytes for each archive. See [what is left](../claims-on-hosts.md#when-a-claim-ends).

**Test.** Its script in tests/fixed_bugs. `Ledger.AClaimCountsUnderAnotherUrlAndInAnArchiveBegunAnew` covers the count.
