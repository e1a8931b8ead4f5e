# Bug 6: replies rested on memory alone

- **Found by:** earlier checks.
- **Cause:** with the witness lost and the primary's disk full, output was released all the same.
- **Fix:** rule R12, as [any-disk.md](../any-disk.md) describes.
- **Test:** `tests/system/test_any_disk.py`.
- **Cost:** with no working disk there are no replies.
