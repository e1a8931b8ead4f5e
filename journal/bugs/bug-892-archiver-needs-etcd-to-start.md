# Bug 892: an archiver that starts while etcd is down sees no claim

- **Found by:** a tester, by reading. It is what is left of bug 709.
- **How it shows:** after a forced take-over, the old workload goes on confirming writes.
- **Cause:** an archiver finds a workload's hosts only through etcd.
- **Fixed:** an archiver stores its workload's addresses in the archive. While it cannot read a record, it tells those hosts of any claim, and then the hosts that they name. It waits for etcd, where it used to exit.
  The log's header would not do, since a successor writes its own and prunes the old ones. Nor does it ship without etcd: two sites may share a secret, and it could not tell whose workload it had found.
- **Test:** `test_an_archiver_needs_no_etcd_to_start`.

An old site with no archiver, or no way to the store, still served on. The take-over now halts it if it is in the same cluster, and pauses it if it can reach its hosts. [No fix exists](../where-no-fix-exists.md#892-two-sites-serve-after-a-forced-take-over) for the rest.
