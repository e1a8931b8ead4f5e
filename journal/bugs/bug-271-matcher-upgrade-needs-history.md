# Bug 271: a small matcher's upgrade failed unless `--history` was repeated

- **Found by:** a model tester of the matcher.
- **Cause:** the new program was built from its arguments, with the default history of 32 MiB, before it read the saved size. The reserve, a 64th of the history, also kept the default's size.
- **Fix:** the load reads the saved sizes first, and builds the matcher once, with them. A wrong `--history` is now named as such even if it would not fit.
- **Tried:** no other argument has the mistake. `--prefill` is ignored, fewer `--symbols` are refused with the number, and ccr-kv has no arguments.
- **Test:** `test_a_small_matcher_is_upgraded_without_its_history_flag`, seen to fail without the fix.
- **Cost:** none.
