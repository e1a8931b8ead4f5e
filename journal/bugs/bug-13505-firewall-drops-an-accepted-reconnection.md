# Bug 13505: a firewall dropped a client that had just been accepted

- **Found by:** a model tester.
- **Seen:** after a switchover, a few clients that used a port again connected and then hung for 11 s.
- **Cause:** a reset for the ports' last connection closed the conntrack entry that the new SYN had made.
- **Fix:** that of bug 13502.
- **Cost:** as there.
- **Test:** `SharedHost.AnAcceptedClientIsEstablishedWhateverItsTrackingHasSeen`.
