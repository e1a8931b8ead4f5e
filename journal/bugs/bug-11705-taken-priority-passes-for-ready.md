# Bug 11705: a standby that could not attach its filter counted as ready

- **Found by:** a model tester.
- **Seen:** with another tool's filter at priority 1, the workload moved 18 times in 15 s.
- **Cause:** a standby attached nothing before its takeover.
- **Fix:** each host keeps a filter of its own attached, and is refused while it cannot ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** as there.
- **Test:** `Proofs.FailWhileTheFiltersAreBypassedOrTheirPlaceIsTaken`.
