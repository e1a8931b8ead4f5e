# Bug 130: `drain` moved three primaries with room for one standby

- **Found by:** a model tester of the operator's tools.
- **Cause:** it checked room for each workload by itself.
- **Fix:** it counts them together, before it changes anything.
- **Test:** `Vacancy.RoomIsCountedForAllWorkloadsTogether`.
- **Cost:** none.
