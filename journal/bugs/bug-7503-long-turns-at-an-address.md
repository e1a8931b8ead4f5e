# Bug 7503: behind a full link, a failover silences some of an address's clients for over a second (open)

- **Found by:** the black box's `full-and-lost-standby-primary`, by address. Through gateways it passes.
- **How it shows:** each request of 20 bytes writes 24 KiB, and the standby's link has 35 to 150 Mbit/s of the 200 that this needs. The primary falls silent while the state is `protected`. Some connections then hear nothing for up to 2 s. Nothing is lost.
- **First cause, now removed:** a successor trusted 16 KiB of each connection, which is seconds of that link. The backlogs do not arrive together, so a late one stood behind all of an early one: 400 replies went to one connection while two others had none.
- **Second cause, open:** the late backlog itself. In overload an ACK waits for the guest or for parking, so the clients' timers stood at 0.3 to 1.7 s before the death, by `ss -ti`. A silent machine gives no input back, and a client with dozens of segments unacknowledged then waited for that timer, and at times for its double. An ICMP error undoes only the doubling.

| Attempt | Result |
|---|---|
| A successor mixes its backlogs for 2 s, in turns that grow by 32 bytes | 0.84 s twice, and then 1.02 to 1.67 s in eight runs. It can mix only what has arrived |
| Those turns, and [prices](../pricing-input.md) that start at nothing | The first window still passed whole: 1.1 and 2.2 s |
| The standby measures its primary's pace, and a successor starts from that price | Right for 0.4 s. An epoch then held a whole bunch, which looked free, and turns grew to 100 requests |
| A slow answer lowers no inherited price for 2 s | Kept. Turns stay under about 25 requests. Twelve deaths gave 0.45 to 1.84 s, on a machine that had lost half its CPU. It was not run on a quiet one |

- **Not tried:** parking at once whatever waits for a turn, so that the clients' timers stay at 200 ms. That input crosses the link twice, so it suits only requests that are small beside their cost.
- **Cost:** in those 2 s a guest gets more and smaller pieces. If its primary took under 128 kB a second, a large message needs a few more round trips.
- **Test:** `Successor.MixesBacklogs`, `Backlogs.Bug7503ABacklogThatReachesASuccessorLateIsNotBehindAllOfAnEarlierOne`, and `tests/open_bugs/bug_7503_long_turns_at_an_address.py`.
