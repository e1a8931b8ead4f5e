# Bug 716: `ccr up` with other `--hosts` stranded its folder's workloads

- **Found by:** a model tester's script. A folder made with three hosts was started with five, and its workload stayed `down`.
- **Cause:** The number of notaries and all their ports follow from `--hosts`, so the records named daemons that were no longer started.
- **Fix:** A used folder refuses another number, as it does another `--port`.
- **Tests:** `Commands.UpKeepsTheHostsOfItsFolder`.
