# Bug 154: `recover --force` went on from the copy of a rehearsed upgrade

- **Found by:** a model tester of the operator's tools, in 3 of 12 workloads.
- **Cause:** such a copy has the term and index of the real one, and either won the tie.
- **Fix:** within a term, a copy of the record's program goes first, and then one that the record names. If nothing else is left, `--force` still takes a rehearsal's
  copy.
- **Test:** `Recovery.ForcePrefersTheRealWitnessToTheCopiesOfARehearsal`.
- **Cost:** none.
