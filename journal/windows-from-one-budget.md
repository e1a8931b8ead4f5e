# Windows from one budget

An address invited 256 KiB from every peer, whatever it could commit. Past capacity, that input waited unacknowledged until it was parked.
So it crossed the link twice, the peers' timers grew to seconds, and the hosts grew by gigabytes: bugs 11101 to 11105.

## The rules

| | Rule |
|---|---|
| W | One budget opens all windows. It is the input that was released in the last 75 ms plus two quickest commits, within 256 KiB and 4 MiB. While more is uncommitted no window moves, and peers wait in line. A standing window is 4 MiB divided among all, and at least three segments. A peer that fills it borrows more, until it has rested for 100 ms |
| P | What was let in may be parked. At 64 MiB lending stops, and not parking. A successor's window covers its peer's flight |
| H | Every successor hastens a peer that still owes input 100 ms after its answer |
| M | A successor mixes backlogs, in turns that grow by 32 bytes |

The cap on parking and the stream's own hastening are gone. Putting off parking behind a backlog stays: the budget allows a queue of over 50 ms, which would otherwise be parked.

## Each alone

A prototype on 0.6.0, in single runs on four crowded cores:

| Bug | One rule alone | All four |
|---|---|---|
| 11101 | W passes | Drains in 20 s, and parks nothing |
| 11102 | P or W passes. H fails | 3 s |
| 11103 | P passes, in 21 s | 7 and 12 s |
| 11104 | W passes, at 0.95 s. H fails, at 3.9 s | 0.79 and 0.89 s |
| 11105 | Not tried | 232 MiB |
| 11107, 11108 | H passes. W with P fails | 0.2 and 0.1 s |
| 7503 | M passes. Without it, 1.6 to 2 s | Passed twice, and then failed eight times |
| 7301 | H fails | **Fails,** at 1.2 and 2.1 s |

With 300 clients of 30 kB, it served 5,000 requests a second in full, and 4,900 to 5,900 when offered 40,000. The clients' timers stayed near 240 ms, against 1,700 to 2,800.

## What the prototype got wrong

- It took back a loan 100 ms after the window was last full. A peer that its own congestion window limits never fills one, and was cut off in mid-flight. A loan now lasts while it is used, and what was sent within it may still be parked.
- It charged whatever had arrived. By reading, a peer that overran its window could then have kept all the others' shut.
- After an outage it divided 64 MiB among all connections, idle ones too. Now a window that is filled doubles.

## A burst is no overload

The rack's burst had a p99 of 426, 455 and 426 ms with these rules, against 410, 260 and 111 for 943205bf, in turn on a quiet machine (bug 16701).
Once a backlog passes 75 ms, the budget keeps the busiest sessions at their windows while the others' later requests go ahead. The line shares equally, so those sessions finish last.

So the budget is now up to five times the flow. That factor comes in 2 s without strain, and goes in 1 s with it. A release is strained if the flow alone would have left no room, or if its commit took as long as the queue may be. The bounds of 256 KiB and 4 MiB stay.

These are of the TCP model, with the rack's load on one server: 200 sessions, requests of 200 bytes, and 100,000 a second for 200 ms. Commits pass one queue at a fixed rate. `attempts/burst-in-the-model.patch` has the program.
Cells have, in ms, the p99 as of a run of 6 s, the longest wait, and a session's longest silence. The first column has a window of 256 KiB for all, as 943205bf did.

| The guest takes, a second | No budget | Once the flow | Three times | **Five times** |
|---|--:|--:|--:|--:|
| 70,000 | 96 / 102 / 56 | 92 / 176 / 100 | | 97 / 103 / 56 |
| 60,000 | 144 / 153 / 63 | 190 / 318 / 230 | 142 / 152 / 64 | 142 / 152 / 64 |
| 50,000 | 212 / 221 / 81 | 341 / 459 / 387 | 211 / 256 / 78 | 212 / 224 / 78 |
| 40,000 | 315 / 328 / 96 | 555 / 733 / 584 | 451 / 723 / 519 | 316 / 327 / 98 |

In an overload of 4 s, at three rates and with two depths of pipeline, the longest silence was 1.0 to 1.8 s before and 1.1 to 1.4 after.

One real guest ran through three bursts from 5,000 requests a second, twice with each build, with half of the CPU stolen. Its clients' kernels counted no time at a shut window with 943205bf, 2.9 and 1.1 s in all with the budget, and 1.4 and 0.6 s now. The p99s were noise.
So windows still bind there. A session must fill its standing window before it borrows, and stalls leave little calm.

- My first model showed no loss at all. Its peers had at most 24 kB in flight, so they were held back with or without a budget. A real client with a small congestion window would hide it likewise.
- The first rule judged strain by bytes alone. Where releases were few and large, each made the next five times larger, and a silence reached 4.2 s.
- The price is that the first second of an overload may let in 375 ms of input, so a client's timer may run out once.
- **A successor starts with no calm,** since it cannot tell a burst from the overload of bug 11104. With a kill in the burst, the model's longest wait is 344 ms, against 376 before and 224 with no budget. Giving it calm gained 9 ms, since it knows no flow either.

## What it costs, and what is not assured

- Silence in a failover is the takeover plus rounds of the line. Rounds of 300 ms gave 1.6 to 2.1 s. With 4,500 greedy clients, silences reach 7 s with no fault.
- The bound is not one number: standing windows and 64 MiB of parking come on top of the budget.
- A loan ends by shrinking a window, which RFC 9293 discourages, though it requires a peer to bear it. Only Linux and the model were tried.
- Among many connections, a large message takes one more round trip. That broke a fixed wait after an outage (bug 15103), and a successor's narrow probe hid flights (bug 15102).
- Where commits usually take far longer than the quickest, the budget stays near its least. Before tuning, a link of 50 Mbit/s kept 76% of its best. Far replicas, slow disks and fixed epochs were not measured.
