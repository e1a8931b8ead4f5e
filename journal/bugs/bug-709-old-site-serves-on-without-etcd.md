# Bug 709: the old site served on while its etcd was down

- **Found by:** a tester's script, `archive-old-site-serves-on-without-etcd`.
- **How it showed:** 25 s after a forced take-over both sites confirmed writes, though the old archiver had read the claim.
- **Cause:** It could halt the workload only by a swap.
- **Fixed:** Each report to the primary's host carries the claim, and the primary pauses its guest until the record does, or the claim is given back. An archiver cannot start while etcd is down, so one that is restarted then sees no claim.
- **Test:** `test_an_old_site_needs_no_etcd_to_halt`.
