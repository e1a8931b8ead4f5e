# Bug 21: `status` said `down` of a live primary behind a slow link

- **Found by:** the black-box check.
- **Cause:** a host that did not answer within 750 ms counted as dead.
- **Fix:** while such a host keeps itself listed in etcd, the state is `unknown`, and `--check` exits with 3. A refused connection, or a lapsed listing, is still `down`.
  Waiting longer would only move the limit, and the replicas may be behind the same link as the primary.
- **Test:** `Status.IsUnknownWhileAListedHostIsOnlySlowToAnswer`. `HostsWord.StatusCallsASilentPrimaryDownOnlyOnceItsHostIsUnlisted` runs the whole command. Both fail without the fix.
- **Cost:** a fifth word in `state`. A frozen host that nobody can succeed is `unknown` for 5 s.
- **Not fixed:** two reasons can mislead for 0.6 s, with the right state. A host's first stalls look like a full link, and `no host has room` counts a host that is merely being avoided.
