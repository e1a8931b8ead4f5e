# Bug 13408: a helper that sleeps holds every reply for its sleep (open)

- **Found by:** a model tester, in [the new deadline](../one-deadline.md). A request signals a flusher that gathers for 50 ms. A lone client gets 19 answers a second, and got 200 from 0.6.0.
- **Cause:** the flusher is a thread of the request, and sleeps on its way. The manual gives that 250 ms, so that a crash after the sleep is undone.
- **Why it is open:** it is the price of [bug 11901](bug-11901-short-wait-after-an-ack-halts.md), which was worse. 0.6.0 was quick because it stopped waiting at that place, and then halted on a crash there. Nothing tells the two sleeps apart before they end.
- **Not built:** letting input in during the sleep. That would restore throughput but not latency, and a loaded server might never be between requests.
- **Test:** its script in `tests/open_bugs`.
