# Bug 13501: ufw drops every new client of an address

- **Found by:** a model tester.
- **Seen:** with ufw's stock rules no client connects, though its port is allowed, and every check passes. 0.6.0 served them, since its SYNs went around the firewall.
- **Cause:** the chain `ufw-not-local` asks the local routing table, which must not have the address.
- **Fix:** none, so it is **open** ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)). The manual gives a line for `before.rules`.
- **Cost:** that line on each host with ufw.
- **Test:** its script in `tests/open_bugs`.
