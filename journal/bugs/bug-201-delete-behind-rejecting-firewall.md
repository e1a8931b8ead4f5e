# Bug 201: `delete` took a firewall's reset for a stopped host

- **Found by:** a model tester of the new fixes.
- **Cause:** the fix of [169](bug-169-delete-of-cut-off-hosts.md) counted a refused connection as proof.
- **Fix:** only an answer counts. One replica's is enough, since a primary without etcd needs the lease of each.
- **Test:** `HostsWord.DeleteFailsIfNeitherThePrimaryNorItsReplicaIsSeenToStop`. Its second address, which refuses, fails it without the fix.
- **Cost:** as for 169.
