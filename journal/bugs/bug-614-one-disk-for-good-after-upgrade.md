# Bug 614: with no room for a second witness, an upgraded workload rested on one disk for good

- **Found by:** a tester's script.
- **How it showed:** a cluster of 0.4.0 had room for one image. After its upgrade, replies flowed under five notaries, and one lost disk took them all.
- **Cause:** that of [bug 600](bug-600-one-disk-after-notaries.md). Heartbeats also passed the false value to successors.
- **Fix:** replies wait until there is room. A primary of 0.5.0 may still send that value. So a replica of a workload that began without notaries believes none until it has seen a record with two witnesses.
- **Test:** `OneWitness.NoLogStandsInForASecondThatNeverWas`, and the mutation `believe-a-primary-that-had-one-image`.
