# Bug 733: `doctor` passed a disk on which no witness can be kept

- **Found by:** a model tester's script, with sectors of 16 KiB.
- **Cause:** Witnesses write 4 KiB at a time with direct I/O, and `doctor` tried only a buffered write.
- **Fix:** It asks `statx` for direct I/O's alignment, and fails above 4 KiB.
- **Tests:** `test_doctor_fails_a_disk_with_large_sectors`, which is skipped where ext4 takes no such blocks.
