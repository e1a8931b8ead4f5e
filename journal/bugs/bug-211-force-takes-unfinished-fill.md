# Bug 211: `recover --force` chose a witness whose log ended before its fill

- **Found by:** a model reader of the code. It then showed in one of two runs under heavy load, with a power cut just as the new witness's manifest appeared.
- **Cause:** a fill copies live memory, so the image is exact only from a later entry. The manifest is written without waiting for the log to reach that entry, and the copy called itself whole.
  Force preferred it to an older whole witness, every restore from it failed, and a second force chose it again.
- **Fix:** such a copy reports that it is not whole, and which entry it lacks. Force takes it only with a bridge that reaches that entry. Its folder is kept.
- **Tried:** on paper, making the fill wait for the log. A fill keeps merges back, and that can throttle the very entries that it would wait for.
- **Test:** `test_force_passes_over_a_witness_whose_log_ends_before_its_fill` fails without the fix. `Recovery.AWitnessWhoseLogEndsBeforeItsFillNeedsABridgeThatGoesOn` covers the bridge.
- **Cost:** a new field in a host's report. A host of 0.3.2 still calls such a copy whole.
