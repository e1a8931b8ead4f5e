# Where a reply's time goes

All runs are `bench/rack` at 25,000 requests a second a guest, on a 32-vCPU AMD EPYC virtual machine that ran nothing
else. Unless a row says otherwise it is one run of 6 to 10 s, so it shows direction only.
[earlier-figures.md](earlier-figures.md#order-to-reply) has the repeated runs.

## The first bottleneck was waking up

The first working version took each request as it came. Two guests needed 5 cores, so twenty would have needed 50. A
cross-core wake-up takes about 30 µs here (`perf bench sched pipe`), and each request woke a gateway, a host and a guest.

| Option | Result |
|---|---|
| Take each request at once | 2.5 cores a guest (busy machine) |
| Sleep between the gateway's turns | Not built: it would also delay replies on their way out |
| Read the clients on a tick, and stay awake for the primary's link | Chosen. 2.0 cores a guest with five guests, and 1.25 with twenty |

Gateways take the tick from the wall clock, so that two gateways' batches meet in one epoch. That works partly: a 1 ms
tick gives about 1,190 epochs a second. A lone request is still taken at once.

## What a request and an epoch cost

From five guests at ticks of 1 and 0.5 ms (1,191 and 1,783 epochs a second), and twenty with 25 ms epochs:

| Part | A request, µs | An epoch, µs |
|---|---|---|
| Load client | 12 to 15 | |
| Gateway | 10 | 320 |
| Guest | 9 | 90 |
| Primary and witness | 8 | 470 |
| Standby | 3 | 100 |

So 500,000 requests a second take about 22 cores before the first early epoch. Four fifths of the client's and the
gateway's share is the kernel's TCP. An epoch takes about 1 ms of CPU, spread over some fourteen wake-ups; zstd is 80 µs
of it on the primary. The machine stopped at 26 busy cores in every run, with 50 threads runnable and 16% idle. A rack at
1,000 epochs a second would need 42. **On one machine the cores are the limit**, and the best tick is the one that
leaves a little of them free.

## The tick

| Guests | Tick | Worst server's p50 / p99, ms |
|---|---|---|
| 5 | 1 ms | 2.5 / 3.9 |
| 5 | 0.5 ms | 2.3 / 8.1, with the client behind |
| 20 | 0.5 ms | 17 / 55 |
| 20 | 3 ms | 11 / 47 |
| 20 | doubling while ticks come late, up to 8 ms | 13 / 38 |
| 20 | the same, with a client thread for each server, and busy epochs of 4 ms | 10 / 18 |
| 20 | `--epoch fixed:25ms` | 23 / 38 |

A fixed tick is wrong for either five guests or twenty, so it adapts. Lateness of the gateway's own timer is the signal.
The round trip to the primary was the other candidate, but it would also lengthen the tick on a slow network, for nothing.

A guest that cannot drain its input used to close an epoch every 1 ms. With plain stores each epoch faults the hot pages
again, which kept it behind: five guests had a p99 of 211 ms. At 4 ms it was 32.

## Wrong guesses

- **zstd.** Sending small epochs uncompressed saved a tenth of the hosts' CPU and 0.2 ms of p50 with five guests, for 2.6
  times the bytes. The p99 did not improve (4.4 against 3.9 ms). Compression stays.
- **BBR's pacing timers.** Reno on every socket changed no role's CPU by more than 2%.
- **Pinning.** One core for each workload's whole chain was saturated: p50 26 ms, with 7% of the time stolen. Five cores for each four workloads
  gave 10 / 36 ms, about the same as no pinning.
- **Short scheduler slices for the event loops** (300 µs, through `sched_setattr`). They showed no gain. Bulk threads got a
  long slice instead, which lets the loops preempt them and changes nothing else.
- **One epoch in flight** instead of two: p99 260 ms with twenty guests.
- **That the tail was ccr's.** With ten guests the hold's p99 was 5 ms and the client saw 23. Its own threads were 84%
  busy, with two servers each. With one each, the same system gave 8.7.
- **That the first run on a fresh machine counts.** It was three to six times worse than the next, each time, probably
  because the hypervisor had yet to back the memory. That spoiled the comparisons of a 4 ms limit and of short slices,
  which were first runs.

## On separate machines

One rack on machines joined by tunnels had a p50 / p99 of 6.5 / 21.8 ms before the tick could grow, and 9.3 / 25.3 ms
after, with half the epochs. The guess was that late timers on those machines lengthen the tick though cores are free.
Three builds then ran once each on one new set of machines, whose round trip was 2 ms:

| Build | p50 / p99, ms | Epochs a second, median |
|---|---|---|
| As it is | 9.9 / 26.9 | 486 |
| The tick grows only while `/proc/stat` shows the machine over 75% busy | 9.2 / 63.5 | 501 |
| That, and four epochs in flight | 11.3 / 38.9 | 530 |

Neither brought the epochs back, and the tails are noise. So neither is kept, and the difference is unexplained.

## Twenty resyncs at once

Creating twenty workloads together failed in most runs, because primaries dropped a standby that had "stopped
answering". Each resync started 16 threads there, which fill memory at low priority under the mmap lock, and an event loop
that starts a thread needs that lock for writing. Loops now hand that to a thread that does nothing else, and a resync's
threads grow with the square root of its size. The failure has not come back. The cause was inferred, not traced.

## Half an hour without a fault, in version 0.1.0

Three guests ran at peak for 30 minutes on a machine that builds and other tests kept at load averages of 50 to 120. No
term changed, every sample said `protected`, all 135 million answers were right, and the copies were equal. The longest
wait was 9.3 s. The load client itself was 2.2 s late then, so starvation is the likely cause, but it was not traced.

## What came next

[One tick for all gateways](tick.md) took up the trail from here.
