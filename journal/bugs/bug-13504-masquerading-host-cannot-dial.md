# Bug 13504: each dial timed out on a host that masquerades

- **Found by:** a model tester.
- **Seen:** `ETIMEDOUT` after 12 s.
- **Cause:** the SYN was a new flow, and got the host's source, so the filter saw neither it nor its answer.
- **Fix:** its conntrack entry is made first, untranslated ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** two netlink messages for each SYN of a dial.
- **Test:** `SharedHost.ItsMasqueradeStopsNoDial`.
