# Bug 233: `switchover` of a halted workload said that its primary's host was not its primary

- **Found by:** a model tester of the operator's tools.
- **Cause:** it passed on the host's refusal, and a halted workload has no running primary.
- **Fix:** it gives the reason for the halt.
- **Test:** `HostsWord.SwitchoverSaysWhyAWorkloadIsHalted` was seen to fail without the fix.
- **Cost:** none.
