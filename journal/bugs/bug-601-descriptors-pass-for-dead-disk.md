# Bug 601: a host with no descriptors left passed for a failed disk

- **Found by:** a tester's script.
- **How it showed:** the far witness died while the standby could open no file. Over 1,000 replies went out on the primary's disk alone, and were lost with it.
- **Cause:** any error of a stopgap log excused the second disk.
- **Fix:** [nothing excuses it](../two-disks.md). A standby's host also tests its log every 2 s, and the workload is not `protected` while that fails.
- **Test:** `test_replies_wait_for_a_standby_that_cannot_log`, `Stopgaps.ADiskThatFailsIsNoExcuse`, and the mutations `excuse-a-failed-log` and `excuse-the-primarys-failed-disk`.
