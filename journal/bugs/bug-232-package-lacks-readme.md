# Bug 232: the package lacked the README and the changelog, to which its manual sends readers

- **Found by:** a model tester of the operator's tools.
- **Cause:** only `docs/` was installed, with links that fit a checkout.
- **Fix:** both are installed, and links are rewritten to fit. Those into the source become plain paths.
- **Test:** `test_its_manual_has_no_dead_link` in `tests/ops/test_package.py` was seen to fail without the fix.
- **Cost:** none.
