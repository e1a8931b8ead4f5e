# Bug 76: `recover --all --force` gave a live workload's port to a deleted one

- **Found by:** a model tester of the operator's tools.
- **Cause:** whichever record was written first got the port.
- **Fix:** workloads that claim one name or port are judged together. If hosts cannot tell, the operator chooses.
- **Test:** `tests/cli/rivals_test.cpp`.
- **Cost:** none.
