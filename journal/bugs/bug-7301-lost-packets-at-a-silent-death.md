# Bug 7301: on a network that loses packets, a silent death pauses an address's clients for over a second (open)

- **Found by:** [a measurement](../recall.md#large-messages-again). With 1% loss each way, messages of 100 kB waited up to 2.5 s after a power cut of the primary. Kills, cuts and freezes stayed under 0.7 s. Nothing is lost.
- **On a cluster:** 64 clients each send 100 kB five times a second, on three busy cores. Five runs first passed a second at the 1st, 1st, 6th, 12th and 25th death, with waits of 1.1 to 2.3 s. Forty clients with no loss waited 0.29 to 0.52 s in thirty deaths.
- **Cause, inferred from those waits and not from a capture:** a dead machine gives no input back (T7), so the client's own timer must resend it. That fires after about 0.2, 0.6 and 1.4 s. The failover may use up the first, and one lost packet the second.
- **Why it is open:** the successor cannot make Linux resend sooner without having a later segment, and [the other ways](../recall.md#what-makes-linux-resend-early) do nothing or lie. Loss alone cost up to 1.06 s under more load, with no death.
- **Not built:** to mirror all input to the standby, so that it has that segment. It would take twenty primaries' packets.
- **Wrong guess:** the first script sent ten times as much. Its control then passed a second too, for lack of CPU.
- **Test:** `tests/open_bugs` shows it.
- **An attempt:** every successor now sends ICMP errors to a peer that still owes input. They undo only a timer's doubling, and waits of 1.2 and 2.1 s [remained](../windows-from-one-budget.md#each-alone).
