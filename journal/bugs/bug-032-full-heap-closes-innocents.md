# Bug 32: a full heap closed innocent sessions one by one

- **Found by:** earlier checks.
- **Cause:** each crash was blamed on its input.
- **Fix:** the workload halts until `ccr resize` ([running-out.md](../running-out.md)).
- **Test:** `tests/ops/test_full_heap.py`.
- **Cost:** an operator must act.
