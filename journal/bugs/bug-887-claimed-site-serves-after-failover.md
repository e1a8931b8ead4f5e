# Bug 887: a site that had halted without etcd served after a failover

- **Found by:** a tester's script, `archive-claimed-site-serves-after-failover`.
- **How it showed:** Its primary and archiver died, and etcd came back. The standby confirmed over 1,000 writes beside the new site.
- **Cause:** Only the primary kept the claim.
- **Fixed:** The standby's copy keeps it too. It is in memory, so a power cut before etcd is back needs an archiver again.
- **Test:** `test_an_old_site_needs_no_etcd_to_halt[failover]`.
