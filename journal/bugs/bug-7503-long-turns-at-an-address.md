# Bug 7503: behind a full link, a failover silences some of an address's clients for over a second (open)

- **Found by:** the black box's `full-and-lost-standby-primary`, by address. Through gateways it passes.
- **How it shows:** each request of 20 bytes writes 24 KiB, and the standby's link has 35 or 50 Mbit/s of the 200 that this needs. The primary falls silent while the state is `protected`. Some connections then hear nothing for up to 1.9 s. Nothing is lost.
- **Cause:** the record shows the successor taking about 90 requests from one connection, and then as many from the next. Each turn took 0.5 s to cross the link, so the fourth connection waited for three. Inferred, and not traced: turns are sized by a connection's past, which a gateway keeps through a failover and a successor lacks.
- **Wrong guess:** that the clients' packets were dropped on that link, as in bug 7301. But the guest's clock shows whole turns, and replies that came together.
- **An attempt:** for 2 s a successor mixes its connections' backlogs, in turns that grow by 32 bytes. The longest wait was then 0.84 s. Steps of 128 bytes gave 1.0 to 1.1 s. We called it fixed after two passes, but eight later runs gave 1.02 to 1.67 s.
- **Cost:** in those 2 s a guest gets more and smaller pieces. Up to 256 bytes that wait alone still come whole.
- **Test:** `Successor.MixesBacklogs`, and `tests/open_bugs/bug_7503_long_turns_at_an_address.py`.
