# Bug 284: a power cut and one dead disk lost the workload

- **Found by:** a model-written script on 0.4.0. All power failed while the workload was `protected`, and the witness's host came back with an empty disk. Even `recover --force` found no copy, in 3 runs of 3.
- **Cause:** the primary and the standby live in memory, so only one disk held the image. A bridge made that worse: it and its lapsed witness were two disks, and both were needed.
- **Fix:** a second whole witness, on the primary's host. `protected` needs both. See [two witnesses](../two-witnesses.md).
- **Tests:** `TwoWitnesses.OutliveAPowerCutAndEitherDisk`, and `OutliveAPowerCutInWhichEitherGoesBack`. The simulator's observer fails any seed that is `protected` on one disk.
- **Cost:** twice the disk space, and a disk on the primary's host that syncs as fast as the witness's.
- **What it left:** while one witness lagged, the newest replies were on the other's disk alone. That was [bug 302](bug-302-slow-power-cut.md).
