# Bug 302: a power cut that took its time, and one dead disk, lost replies

- **Found by:** reading, and then on real hosts. The far witness's host lost power 0.2 s before the others, and the primary's came back with an empty disk. Plain `ccr recover` refused both workloads, since only the laggard's older copy was left.
- **Cause:** a late witness steps aside in about 10 ms, and replies then rested on the other's disk. So did the first replies after every failover, `create` and forced recovery, and an upgrade during a lag left its new image on one disk.
- **Fix:** [stopgap logs](../stopgap-logs.md). Each entry is on two hosts' disks before its release, and a dropped witness's copy stays until two are in sync.
- **Tests:** `tests/system/test_slow_power_cut.py` and `tests/sim/stopgap_test.cpp`. The simulator's observer fails any seed in which the other disks could not rebuild what was released.
- **Cost:** during a lag, replies also wait for the standby's or the primary's disk. After such a fault an operator must run `ccr recover`, without `--force`.
