# No request waits for another session's work

**The problem.** With no fault, the matcher traded orders out of time priority. During a sweep of 200,000 fills, six bids that came 100 ms apart traded as B1 B3 B4 B5 B2 B0, in two rounds of three. Behind 600,000 withdrawn orders, all three rounds were wrong. A trader that waited so heard nothing for 5.1 s, with a HeartBtInt of 1.

**The cause.** A request that could not go on stayed as unparsed bytes in its connection's arrears. That line was made for resends. It rotates, and records no arrival.

## Options

| Option | Why not |
|---|---|
| A ticket of arrival for each waiting connection | An order for S1 that stands behind its session's order for S0 is still passed. On paper only. |
| One queue for all input | It is right, but one sweep stops every symbol, for 5 s at 500,000 fills. On paper only. |
| **Trade one slice, and cancel the rest** | Chosen. Nothing is left that anybody could wait for. The price is that such an order must be sent again, and that orders which cross a large disconnect are canceled until it is cleared. |

## Four more waits

The first patch ended sweeps, and we took that for the whole kind. A list of every way into the line showed otherwise.

- **A fill-or-kill order** still waited while withdrawn orders were cleared, or a deep book was added up. It never needed to: one that a slice cannot fill does not trade either way. Now it is refused, and the totals only spare it the walk.
- **The credit was shared.** After one trader's large order, another that traded with just 33 orders was held for that debt, and so was a resend of one report. Each connection now has a credit of its own, as large as the shared one, and joins the line only when that is spent. That gives a crowd no new power, since eight ordinary messages a millisecond can cost as much. How long a turn takes to come still depends on how many wait.
- **A trader that came back** waited for its cancels, and those for all of any session that had left later. Its first request now does its own.
- **A resend was silent** while it searched the history, which for 200 sessions of 30,000 reports each is 3 s by the credit's rate. New messages wait behind a resend, so a Heartbeat that is due now takes them out with it.

## States that were saved in mid-sweep

The first patch dropped the list of sweeps from the saved state, and kept its version, so it misread every state of 0.5.0. The list is back, and is empty unless an old state is saved again before its first callback. So the format is unchanged.

To cancel such an order in `ccr_on_load` looked simplest. But `ccr_on_restore` comes later, and the cancel would take an ExecID that traders may hold. So it waits for the first callback.

The old state does not say who came first.

| Option | Why not |
|---|---|
| Rank the sessions by their first message's SendingTime | Built first. Those are the traders' clocks. On a real cluster, six bids that came 50 ms apart with SendingTimes in whole seconds traded out of order. |
| Reject the orders that waited, all in the first callback | Each session may have 4 MiB waiting, so that callback has no bound. On paper only. |
| Reject only those, in turns | A new order could trade with one whose cancel had waited. On paper only. |
| **Reject every order until all that waited is answered** | Chosen. Cancels work meanwhile. The first callback answers 96 KiB, so a short line costs later orders nothing. |

A state of ours must not be treated so. A field that version 6 left 0 tells them apart, and not a new version, so that an operator can still go back.

## A cheap order behind a crowd

A tester found one more wait. A session was held *after* a costly request, until its next turn, and the turns are paid from one credit. With 250 sessions that sent refused fill-or-kill orders, a round took 4 s. A bid that followed its session's order of 3,000 fills was passed by one sent 500 ms later.

Serving each held session from its own credit would let one timer callback do a slice for each of them. So the hold now comes *before* a costly request, and a cheap one is never held. A walk of at most 33 orders tells them apart, and only an overdrawn session needs it.

That closed another hole: a trader that sent each costly order alone, a millisecond apart, was never slowed. All 100 were answered in 100 ms, and now under 20.

## QuickFIX does not hear a Heartbeat beyond a gap

Its `Session::verify` returns at a number that is too high, before it notes the time. Behind the same crowd, QuickFIX with a HeartBtInt of 1 got its Heartbeats, and yet disconnected four times during one resend of 3,000 reports. So each such Heartbeat now takes the resend on by one number, which the milestones find without the search. QuickFIX then stayed.

## The settings of 0.6.0

Whether a session waits depends on its own work alone. At once, it can have about 700 reports resent, or trade with about 2,800 orders, and it gains 250 a millisecond.
Past that, the rest of a resend, an order that meets over 32 others, and its Logons, Rejects, ResendRequests and SequenceResets are costly. Those take turns with other sessions', which share about 250 a millisecond, and its later requests stand behind them.
It gets Heartbeats meanwhile, and a Logout if over 4 MiB of its input wait.
