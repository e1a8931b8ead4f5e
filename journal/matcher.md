# The matcher's design

The matcher is the load of the main benchmark, so its write pattern is part of every figure. It has to dirty
300 MB/s at about 25,000 requests a second, three pages a request, without any write that exists for that purpose.

All figures are from `ccr-guest-cost` with `--prefill 1GiB` and 1 ms epochs, on a 32-vCPU AMD EPYC virtual machine.
Those marked busy are single runs while other builds ran.

## Where the pages come from

A new order writes its slot, its index bucket, the bucket of the done order whose slot it takes, its book, and
the order before it at its price. A cancel writes the order, its book and its neighbours. Slots are reused oldest
first, because a done order answers status requests until then. The prefill cancels a quarter of its orders and
retires them in random order, so new orders land all over the pool. With 15 GiB prefilled the rate is the same:
309 MB/s (busy).

The history holds each report's FIX text, as a message store does. One ring serves all sessions, so appending
touches one page however many sessions there are.

## Writes that were removed

| Version (busy) | Pages a request | Faults a request, plain |
|---|---|---|
| Accounts also count their working shares; all books share one pool of levels | 3.81 | 5.3 |
| An account is written only when it trades | 3.00 | 4.7 |
| Each book has pages of its own | 3.03 | 3.8 |
| The same, once the runtime kept hot pages open | 3.03 | 3.4 |

The working shares drove no decision, so they only raised the dirty rate. The shared pool of levels looked free,
because its pages are written in every 25 ms window anyway. But a short epoch pays for each of them again, and
adding a level wrote to several. With plain stores the guest's core was still full at 25,000 requests a second
in every row: a fault costs about 9 µs here, and there cannot be fewer than three.

A sorted array of levels was not built: an insert would shift half of a book, and all of that would be in the
delta. A treap writes a few pointers. The index grows by linear hashing for a like reason, since a rehash would
be one callback that dirties the whole table.

## Cache misses

In the first profile, finding the order and finding the account took 27% of the time. The first prefetches
changed nothing, and the disassembly showed why: GCC 12 had judged the functions that held only
`__builtin_prefetch` to be pure, and had dropped the calls. They are now `asm volatile`.

Real prefetches helped less than expected. On an idle machine, three alternating runs at saturation gave 3.3 to
4.7 µs a request without them and 3.1 to 4.0 µs with them, diffing included, so the gain is within the noise.
The time moved to the prefetch instruction itself, which suggests page walks rather than cache misses. The aim
of 1 to 2 µs is missed.

The same cost made the prefill slow. Adding a ClOrdID's last byte after hashing puts consecutive ids on one page
of the index. With the prefetches, that cut the start from 3.4 to 2.4 s (medians of three, idle). Over half of
what is left is the kernel's, for fresh pages and their protection.

## Session rules and failover

A failover looks to the guest like a jump of the clock, followed by old input. Read literally, FIX then drops
the session twice over: for silence, and for a stale SendingTime. So waits are counted in timer ticks, of which
a stopped guest gets none, and an old SendingTime is compared with the session's previous one.

Messages beyond a gap are dropped rather than queued. The ResendRequest has no end, so the peer sends them again,
and no session needs a buffer of unbounded size.

## Two switches that are off

`--reset-at` starts sequence numbers again each day. Engines on a daily schedule need it, but the time is the venue's to choose, and engines that keep their numbers would be surprised.
`--allow-user-tags` lets tags from 5000 up through. Without it a mistyped tag is rejected, as before. With all of these FIX changes a request took 14.0 to 14.4 µs, against 13.1 to 14.5.

## What a request costs on 0.4.0

`ccr-guest-cost` runs the matcher under the real runtime with the load client's order flow, and no host or link:

    build/release/bin/ccr-guest-cost --rate 25000 -- build/release/bin/ccr-matcher --prefill 256MiB

`ccr-matcher-uninstrumented` is built without the pass, and gives the last two columns. On a 32-vCPU AMD EPYC virtual machine, with 1 ms epochs:

| A request takes | Plain stores | `ccr_store` | Page faults |
|---|---|---|---|
| CPU at 25,000 a second | 15.0 µs | 14.9 µs | 36 µs |
| CPU at 100,000 a second | 7.5 µs | 7.2 µs | It can't keep up |
| Page faults | 0 | 0 | 4.5 |

Starting takes about 2.3 s for each GiB of prefill.
