# Bug 888: a store that refused writes hid the claim

- **Found by:** a tester's script, `archive-read-only-store-hides-the-claim`.
- **How it showed:** An archiver that could only read exited at its start, and its site served on.
- **Cause:** It tried a conditional write before it gave way.
- **Fixed:** One that has been replaced writes nothing.
- **Test:** `test_an_old_site_needs_no_etcd_to_halt[failover]`, at its end.
