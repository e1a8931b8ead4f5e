# Bug 131: `drain` called a host empty while a primary started there

- **Found by:** a model tester of the operator's tools.
- **Cause:** that primary had no record yet.
- **Fix:** the host is asked, and a record is not created on a host that is being drained.
- **Test:** `HostsWord.AWorkloadThatIsStartingHoldsUpADrainAndIsNotRecordedThere`.
- **Cost:** none.
