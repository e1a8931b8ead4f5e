# Bug 13801: a claim that was taken back halted the workload later

**Found by** a model tester. Two sites reached one store by different URLs. After a failed take-over and its take-back, `--forget` or a second archive halted the workload for good.

**Cause.** The ledger's entry under the other site's URL was only masked, while the record had exactly one archive.

**Fix.** A take-back ends each claim that the hosts know, under its own URL. A halt names one of the record's archives, if it has any.

**Cost.** A take-back asks the hosts once more, and waits twice for absent ones.

**Test.** `Ledger.AHaltNamesAnArchiveThatThisSiteCanTakeBack`, and its script in tests/fixed_bugs.
