# Bug 15102: a successor's probe shrank a window, and replies waited a second

- **Found by:** a model tester, in [windows from one budget](../windows-from-one-budget.md).
- **Seen:** beside 600 idle connections, clients of 30 kB waited 1.1 to 1.5 s in 11 of 17 failovers.
- **Cause:** the probe offered only the standing window, and so took back a loan. Linux numbers a bare ACK at the window's edge if it has sent beyond that. The socket already had the recalled input, dropped the answer as old, and learnt the peer's window only from its own probe. The owner also saw only a part of the flight.
- **Fix:** until a peer has answered, a successor offers 256 KiB, as 0.6.0 did. It then narrows that to the peer's flight, or to what has arrived.
- **Cost:** for one round trip after a takeover, a peer may send what its congestion window allows, outside the budget. That may be parked.
- **Test:** `Successor.ShrinksNoWindowBeforeItsPeerHasAnswered`, and the script.
