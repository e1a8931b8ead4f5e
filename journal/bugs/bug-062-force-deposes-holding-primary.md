# Bug 62: `recover --force` destroyed the only copy

- **Found by:** a model tester of the operator's tools.
- **Cause:** it deposed a primary that was holding, inside an epoch too large to undo.
- **Fix:** a primary that runs under etcd's record is left alone, also while it holds. A primary that is deposed in such an epoch for another reason first ends it,
  since [bug 58](bug-058-crash-after-large-reply.md).
- **Test:** `Recovery.ForceLeavesAloneAPrimaryThatHoldsItsOutput`.
- **Cost:** none.
