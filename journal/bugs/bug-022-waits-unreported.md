# Bug 22: clients waited for seconds while status said that all was well

- **Found by:** earlier checks.
- **Cause:** nothing measured how long input waits.
- **Fix:** see [visible-waiting.md](../visible-waiting.md).
- **Test:** `tests/ops/test_waiting.py`.
- **Cost:** `status --check` also fails after a wait of over a second.
