# Bug 122: an idle workload stayed `protected` with a dead witness disk

- **Found by:** a model tester of the record and its hosts.
- **Cause:** An idle witness never touched its disk. The tester's script stopped showing it with the scrub of bug 7, which reads every file each 5 s and so meets the EIO. But reading misses a disk that has gone read-only or stalls on writes, and with a frozen file system the bug still showed.
- **Fix:** A witness that has written nothing for 3 s writes and syncs a sector of a file without a name, on a thread of its own. EIO or EROFS fails it. After 2 s without an answer it reports that it stalls, which ends `protected` and has it replaced. Acknowledgements do not wait for the probe.
- **Test:** `test_an_idle_witness_whose_disk_fails_is_replaced`, for a dead disk and a frozen one, and `FullDisk.PassesAProbeThatAReadOnlyDiskFails`.
- **Cost:** One small sync every 3 s for each idle witness. `protected` may stand for 5 s after the fault.
