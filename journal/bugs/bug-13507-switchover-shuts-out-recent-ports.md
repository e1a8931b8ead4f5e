# Bug 13507: a switchover shut recent ports out for five minutes

- **Found by:** a model tester.
- **Seen:** behind a stateful firewall, a port whose connection had ended just before could not connect. 0.6.0 served it.
- **Cause:** conntrack took the successor's goodbye for a connection from the address, against which the client's SYN was invalid.
- **Fix:** an entry in TIME_WAIT is made first, so the next SYN is new, and is judged ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** one netlink message for each goodbye, and for each ACK of the owner's with a shut window.
- **Test:** `SharedHost.AGoodbyeShutsNoPortOutAndLetsNoneIn`.
