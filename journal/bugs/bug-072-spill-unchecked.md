# Bug 72: after a failed write-back, a client got bytes that the guest never sent

- **Found by:** a model tester of faults in the field. On ext4 the host died of SIGBUS.
- **Cause:** spilled bytes were read through a mapping, unchecked. Linux counts a page whose write failed as clean.
- **Fix:** each piece has a checksum in memory, and is read back with `pread`. If it fails, a standby gives up its copy, and a primary retires the gateway whose output it
  was.
- **Test:** `SpillTest.BytesThatTheDiskHasLostAreNotGivenBack`.
- **Cost:** a checksum and a copy for what passes 32 MiB.
