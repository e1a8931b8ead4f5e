# Bug 62: `recover --force` destroyed the only copy

- **Found by:** a model tester of the operator's tools.
- **Cause:** it deposed a primary that was holding, inside an epoch too large to undo.
- **Fix:** a primary that runs under etcd's record is left alone, also while it holds. A primary that is deposed in such an epoch for another reason still loses its copy,
  as in bug 58.
- **Test:** `Recovery.ForceLeavesAloneAPrimaryThatHoldsItsOutput`.
- **Cost:** none.
