# Bug 13502: a bridged host with a stateful firewall served no client

- **Found by:** a model tester.
- **Seen:** clients connected, and got no reply. 0.6.0 served them.
- **Cause:** br_netfilter runs conntrack before the filter turns a segment's numbers, so each one after the SYN was invalid.
- **Fix:** each socket's entry is made established and liberal ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** one netlink message for each connection, where conntrack is loaded. The firewall no longer checks an address's segments against their window.
- **Test:** `SharedHost.AnAcceptedClientIsEstablishedWhateverItsTrackingHasSeen`. The script has a real bridge.
