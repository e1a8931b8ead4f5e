# Bug 14003: a killed take-over's draft passed for a second winner

- **Found by:** `test_a_take_over_that_left_only_a_record_can_be_run_again`, which failed once, in the fix of bug 10405. The second take-over marked a sound folder as `NOT-ATOMIC`.
- **Cause:** the first was killed while it wrote its name among the winners. A folder keeps such a draft, and the listing counted it.
- **Fix:** only whole names count.
- **Test:** that one, which now always leaves such a draft.
