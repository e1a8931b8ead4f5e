# Bug 600: a workload that had just got its notaries released replies from one disk

- **Found by:** a tester's script.
- **How it showed:** ten replies went out while the second witness was being filled. A power cut then cost the first one's disk, and no copy was left.
- **Cause:** without notaries one witness counted for two, and raised `Holding::doubled`. That value outlived the swap, so a stopgap log seemed to join up with a second image.
- **Fix:** it stays 0 until two witnesses are in sync, and replies wait for that from the moment that the swap is proposed. See [two disks](../two-disks.md).
- **Test:** `OneWitness.NoLogStandsInForASecondThatNeverWas`, and the mutation `count-one-witness-for-two-before-the-notaries`.
