# Bug 451: a gateway's take-over trusted a stale listing

- **Found by:** one take-over amid other faults, which said "does not run on this machine, or is older than 0.4.0".
- **Cause:** the new process finds the old one's socket by the id in etcd. The message comes whenever that id is of a process that has ended: after etcd has stalled across an earlier take-over, or for 5 s after a gateway's death. Which of the two it was that time is not known.
- **Fix:** the new process waits up to 4 s for etcd to list a running one, and the message names a death too.
- **Test:** `test_a_gateways_successor_outwaits_a_stale_listing`.
