# Bug 10104: a stateful firewall admitted every client of an address

- **Found by:** a model tester.
- **Seen:** a source that could reach no ordinary server on the host ran `SET`.
- **Cause:** the filter took each SYN before netfilter. The first packet that conntrack saw was ccr's, so the client's counted as replies.
- **Fix:** a SYN crosses routing and netfilter to a listener, and is captured only there. An inherited connection is entered in conntrack as established ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** two netlink messages for each inherited connection, where the kernel tracks connections.
- **Test:** `SharedHost.ItsFirewallJudgesNewClientsAndKnowsInheritedOnes`.
