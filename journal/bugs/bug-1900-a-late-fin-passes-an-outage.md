# Bug 1900: after a long outage, a guest took input before a client's close

**Fixed.** A client of an address closed its connection early in an outage of 16 s. The successor's probe showed that it had something to resend, but its timer had backed off. The guest waited 5 s, and then took another client's request. So the first one's orders could trade though it had left (R7, and [bug 672](bug-672-orders-trade-after-site-power-cut.md) again).

An ACK tells how far its sender has come, but not whether the last number is a FIN. Now the guest waits until each peer that has answered has resent that much, for up to 125 s. More may be queued behind it, so the guest waits another 500 ms if a client has sent input.

| Option | Why it lost |
|---|---|
| Reset a peer that has not resent in 5 s | It was the first design, and cut off live clients |
| Take a gap of one number for a FIN | A last order usually stands before the FIN |
| Send ICMP errors, at which Linux undoes its backoff | They fail a call of a client that has set `IP_RECVERR`, and only Linux heeds them |
| Duplicate ACKs, a false SACK, or a window that shuts and opens | By its code, none makes Linux resend after a timeout. Not tried |

**Cost.** The wait is as long as the slowest client's timer. After 16 s without hosts, the first reply came 11 s after their start, against 7.6 s before. I took that timer for no longer than the outage, which is wrong: with 1% loss, no SACK and a fault every few seconds, one bulk sender's had reached 104 s, and all clients waited for it. The log says how many the guest waits for, but `ccr status` does not. A client that dies meanwhile is found by its silence.

**Next.** Send the ICMP errors only to a peer that has held the guest for 5 s. That should end the wait for Linux, at the price of one failed call under `IP_RECVERR`.

Tests: `Successor.WaitsForAFinThatIsResentLate` and `WaitsForAFinBehindWhatIsResent`. `KeepsAPeerThatAnswersAfterAnOutageButResendsLate` had required the guest to go on within 30 s, and now allows 200.
