# Pricing input by time

A connection's window grew with whatever was answered, and only output made it take turns. So two bytes that write a megabyte were free, and one
client kept all others waiting for as long as it sent ([bug 11109](bugs/bug-11109-one-costly-client-delays-all.md)). `pacing::Shares` now keeps about
120 ms of backlog in a stream, in turns of equal time. It is the same code at a gateway and at an address, and changes no format.

## How to learn a price

The stream is first in, first out, and its owner sees only when each offset is answered.

| Option | Verdict |
|---|---|
| The guest reports each callback's time | Misses the link and the disk, does nothing for guests that are already linked, and needs a new message. Not built |
| Shrink a window as its round trip grows, as FAST TCP does | Bytes are then shared equally, so 30 kB of cheap input waits seconds beside a costly client. A slow disk, or another gateway's queue, shrinks every window to nothing. Not built |
| The same, with probes for the least round trip | Two gateways each take the other's queue for distance, and outbid each other without end. Not built |
| **Pass turns in bunches, and charge the spacing of their answers** | Chosen. Latency and others' queues delay a whole bunch alike, so they cost nothing |

Ordinary traffic has no accounts, and pays one entry in a queue for each read. An account opens when a connection's window holds back its short requests, or when half a second's input is unanswered.
That threshold is high on purpose: in a burst that soon drains, turns would make the busiest session wait longest.

## What went wrong first

The figures are from the model in `tests/protocol/backlogs_test.cpp`, unless they name a run.

| Mistake | Showed as | Now |
|---|---|---|
| A window grew eightfold before its first price came back | A first wait of 1.7 s, not 0.6 | Behind a queue, an account earns its own window |
| Turns kept their order, so a cheap one always shared its answer with the same dear one | A client of 30 kB requests got 1 to 10 kB a second, for 25 s | One turn in four is skipped |
| Blaming the last turn of an answer, since an epoch ends after a long callback | The same starvation, and in a run prices that differed fiftyfold between equal clients | Blame is in proportion to what was expected |
| A cheap backlog waited for each bunch, to pass one read | 650 kB a second | What costs under half a turn never waits |
| The stream's pace was counted in offsets, which include 12 bytes for each event | In a run, silences of 2.2 s among requests of two bytes | It counts input |
| The least round trip rose by 10% of the time that passed | It reached 88 ms in a run, before any account opened | 0.5% |
| Accounts closed after a second without a turn, also in a stall | In a run, a whole window then passed unpriced: 21 s of work | A stall is one look of five |
| Any connection that its window held back got an account, and passed in eighths | In two runs, requests of 30 kB were served at half the rate | Only short requests open one. Input that proves so cheap that 4 MiB take under half a second leaves the turns |
| One answer counts for 30 ms at most, so epochs of 125 ms hid three quarters of the cost | Silences of 1.3 s among four clients | Turns shrink by the hidden part: 0.8 s. Among a hundred that made it worse, 1.6 s for 1.2 |

The cap of 30 ms stays. Without it a disk that flushes every 300 ms would look like costly input, and starve an ordinary load.

## What is left

- **The first window is trusted:** 4 KiB of a new connection, and what an old one has earned. That is 0.6 s of the bug's requests, and was 22 s on a machine that had lost most of its CPU. Only the runtime could stop in the middle of it.
- A large request is still [sampled](greedy-clients.md#what-is-left), and each of its round trips is then 100 ms: 1.2 s for 30 kB.
- A read of up to 512 bytes always passes if its connection has nothing under way. Many such clients can still make a long queue.
- Each gateway keeps its own 120 ms.

## Held input

A gateway held up to 64 KiB for each connection, which is 1 GB for 16,000. Beyond 16 MiB it now reads 1 KiB at a time, and the rest stays in the sockets.
