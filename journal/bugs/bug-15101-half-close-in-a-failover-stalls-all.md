# Bug 15101: a half-close in a slow failover let one batch stall every client

- **Found by:** a model tester, in the fix of bug 13105.
- **Seen:** a failover took half a second. A client asked for 750 MB meanwhile, and shut its sending side. Another then waited 12 to 36 s.
- **Cause:** a gateway took 300 ms without a primary for an outage, and so passed the whole backlog of a client that had ended, with no turns.
- **Fix:** while the standby answers, the gateway waits 900 ms. With the 700 ms in which it notices a silence, that still ends before the 2 s that make an outage (R7).
- **Not chosen:** asking the successor whether it follows an outage. That would be exact, but the Hello that comes before its answer already announces how much input to wait for, and 0.6.0's hosts would not say.
- **What is left:** the stall can still follow an outage, where R7's order demands it, a failover that takes longer than that, or one whose standby takes over 100 ms to answer.
- **Test:** only the script. The gate has none.
