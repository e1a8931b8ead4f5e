# Bug 13506: a firewall's refusal never reached the client

- **Found by:** a model tester.
- **Seen:** a rejected client waited for its own timeout.
- **Cause:** the filter swallowed the reset, which has no socket and an inner number. And the kernel sends no ICMP error from an IPv4 address that is not its own.
- **Fix:** the filter turns and passes the reset for a SYN. A plain `reject` is **open** ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** none.
- **Test:** `SharedHost.ItsFirewallsResetRefusesAClient`. The script stays in `tests/open_bugs`.
