# Bug 739: `CcrWorkloadDown` resolved when the last daemon that knew the workload died

- **Found by:** a model tester's script. Only notaries were left, and no critical alert fired.
- **Cause:** The state's series lasted only while a copy or a gateway exported the workload's term.
- **Fix:** `ccr:workload_known` keeps the series of the last such daemons while they do not answer. A window over past samples would have ended, and would have alerted for a workload that was deleted while one of its hosts was away.
- **Tests:** `tests/ops/alerts_test.yml`.
