# Bug 191: the check of a reopened witness kept its whole log

- **Found by:** a model tester, by reading the code.
- **Cause:** The check held one manifest for its whole run, 17 minutes for 16 GiB, and no segment after a manifest in use is freed. A busy guest could fill the disk meanwhile.
- **Fix:** It goes by the slice, as the scrub does.
- **Test:** `StoreTest.TheCheckOfALargeCopyKeepsNoMergedSegment`.
- **Cost:** None.
