# Bug 24: `doctor` passed set-ups on which `create` fails

- **Found by:** earlier checks.
- **Cause:** it tried neither a placement nor each member of etcd.
- **Fix:** it does, and has advice for each mistake in TLS.
- **Also:** a disk without `fallocate` passed, and took no witness. There a file is now filled with zeros (`test_a_disk_needs_no_fallocate`).
- **Test:** `tests/ops/test_doctor.py`, and `test_a_stray_member_is_ignored_and_named`.
- **Cost:** it fails with fewer than three hosts.
