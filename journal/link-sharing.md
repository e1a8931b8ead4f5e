# Sharing the link

The first version gave every replica a fixed window of 1 MiB, always compressed, and slowed a guest only when 16 MiB of log
and then its ring were full. At a share of 156 MB/s that log alone is 107 ms of waiting, and twenty windows are 6.7 ms of queue
in front of every quiet guest.

## Rates, not windows alone

A window needs no timer and follows a link by itself, so it was the first idea. But the right window depends on the rate,
the round trip and the number of busy guests, and windows fill a link only by keeping a queue on it. We compared on the model link of
`tests/credit`, with `experiments/link_windows`: ten senders that offer 625 MB/s each, ten quiet ones, clocks that differ and
threads that are sometimes 3 ms late. These are simulated figures: link used, and the p99 of the queue.

| Credit | 25 Gbit/s, 0.2 ms round trip | 25 Gbit/s, 1 ms | 1 Gbit/s, 1 ms |
|---|---|---|---|
| Window of 1 MiB | 100%, 3.1 ms | 100%, 2.3 ms | 100%, 128 ms |
| Window of 256 KiB | 100%, 0.55 ms | 66%, 0.15 ms | 100%, 30 ms |
| One fair rate, link known | 94%, 0.39 ms | 93%, 0.42 ms | 95%, 4.9 ms |
| One fair rate, link unknown | 97%, 1.1 ms | 97%, 1.1 ms | 98%, 5.7 ms |

Rates give up a twentieth of the link for a queue that a matcher hardly feels. At 1 Gbit/s the queue is ten entries of 64 KiB
that happen to meet. A window stays as the bound on what is in flight when a link shrinks. It starts at 128 KiB and
grows with what is acknowledged: without that, twenty guests starting on a 100 Mbit/s link kept a replica silent for 1.6 s in
the model, and it would have been dropped.

The cost for each entry is a few multiplications at the primary. A replica adds up its arrivals on its own thread, and reports
them at most once a millisecond, and only if the host's lock is free.

## Finding the real rate

Each message carries its primary's clock. Its delay is how much longer it took than the quickest of the last second or two,
and the link has a queue if *every* message of a round was late. What went wrong on the way:

- **A queue that never empties looks like the route.** The model showed an unknown link 100% used with 3.1 ms of queue,
  exactly as with windows alone. Our test had passed, since its limit was loose. Now windows shrink for 10 ms in every second.
- **That lull upset the rest.** Rounds that held it showed little demand, and credit saved during it came out in one
  burst: the p99 of the queue on a known link rose from 0.4 to 1.8 ms. Such rounds are now skipped, and savings are capped by the window.
- **Busy threads look like a queue.** At a load average of 50, four guests were told that their link was full when it
  was 48% used. So entries are stamped after encoding, a large cut needs more evidence and is tested again at once, and a
  host with a single flow makes no cuts. This is reduced and not cured: at load averages of 60 to 280 on 32 cores, links were 40 to 90% used, and we could not
  tell how much of that was the lack of CPU itself. The kernel's timestamps would remove the receiver's part of the noise. We did not try them.

## Keeping the lease when the link shrinks

After a drop to 1 Gbit/s, status showed `holding`. Samples twice a second caught it only now and then, so we logged every lapse at the
primaries. With 20 guests there were 23, of up to 57 ms: eleven in the 200 ms after the drop, and the rest through the slow seconds.
A lease of 60 ms with a heartbeat every 25 ms survives a queue of 35 ms. There were two causes.

- **Windows were sized for the link, not for the flow.** While all are content, each is granted what the busiest could have, so ten dense guests had
  1 MiB each. The model link queued for 100 ms. Now a window is twice the flow's mean bytes in flight, which follows a long route or a slow disk with
  no need to time round trips. The model queues for 31 ms with entries of 100 KiB, and 48 ms with the largest. A factor of 2.5 gave 39 and 49.
  A fixed small window would do as well here, but the table above shows what it costs at a round trip of 1 ms.
- **The search for a faster link overshot.** It went from a creep to six e-folds a second at once. The shaper's burst hid the excess, and the queue then came as a surprise
  that needed four rounds of evidence: matchers waited 30 ms every 0.7 s. Now the search gathers speed, and a queue at the rate of the last one is believed in two rounds.

48 ms is still more than 35. Smaller entries would cost every dense guest CPU, and a longer lease would lengthen every failover. So heartbeats go every 5 ms
while entries are unacknowledged, which costs nothing when acknowledgements come sooner. Smaller windows lost half a percent of a full link to late threads; keeping unused
credit for 3 ms, not 2, won it back. After these changes, two runs with 20 guests and one with 10 logged no lapse between the drop and the end of the load.

A guest also pauses once its window has been shut for 10 ms with 512 KiB waiting. Before, it filled 8 MiB by the old rate, and its clients waited up to 780 ms, not about 220.

## A recruit that never joined

The case of matchers beside noise had been counted as a miss of latency. In fact it never started: its noise guests had no replica after 30 s. We guessed that the
resyncs were starved, but they had ended. A recruit joins only when the log stands at the end of an epoch. With a full log, the host took each epoch's small last chunk
and the next epoch's first together, every time. It now stops at an epoch's end while a recruit waits for one. The latency had never been the problem.

## Throttling by time

A reply waits for the queue before it and for its own epoch, so both are bounded as times at the slowest replica's rate: 10 and
8 ms. Blocking the guest on its ring would bound only bytes, and the ring's 2 MiB of noise is a third of a second at
6 MB/s. So the host pauses the guest between callbacks.

Longer epochs save bytes only if the guest writes the same pages again. The runtime counts distinct pages in each 25 ms, so
epochs stretch when their pages add up to a quarter more than that. Judging each 100 ms alone failed: the two counts may be an epoch apart,
long epochs made that a large error, and noise guests stayed at 40 epochs a second in place of 135.

At first a replica that was being filled throttled the guest like any other. No reply waits for it, yet on a busy machine its
stalls paused the matchers. Now it slows a guest only when the log is full.

Resyncs had a floor of a tenth of the link. Four noise guests of 256 MiB then took 18 s to become protected on 5 Gbit/s, so it is a fifth.

## Effort

Compressing only while entries wait uses the least CPU at the primary, but keeps every link full and leaves nothing for
neighbours. So a guest that was short of credit in the last second compresses on a budget of 0.55 core, and beyond it while
entries wait. We chose this by reasoning, and did not measure the other.

## What binds on one machine

[The last section](#a-full-link-on-040) has the figures. Record guests had been reported as throttled on a machine that was busy with other
work. On a quiet one, ten are not. Twenty need all 32 vCPUs, and then they are.

In a profile of noise, the primary's thread spent 19% in encryption and 9% in copies, and no other item of ours stood out.
We removed one copy for each replica. Witnesses' merges take more CPU than the primaries' threads do. Longer logs put them off, but
on tmpfs twenty dense witnesses then ran the machine out of memory, so the benchmark sizes logs by the memory.

## The neighbours' one good run

The first figure for `neighbours` at half scale, 1.9 times, was one run. Six more on 30 cores gave 2.3 to 3.5 times. I suspected the [tick's](tick.md) last change, but the build before it gave 2.0 and 3.6
in turn with two of those. So the target is missed on this machine. That was not profiled at half scale; at full scale the cores bind.

A later profile, on a slower day, had the matchers at 2.0 ms alone and 7.4 beside noise. The link is not the cause: noise at 200 MB/s each, which takes two thirds of it,
already gave 4.4 ms. The machine was at 24 busy cores of 30, where [the tick](tick.md) lengthens. The largest part, 4.9 cores, was the dense witnesses' merges, and over
half of that was tmpfs reading, allocating and freeing pages. Running merges as `SCHED_IDLE`, so that the kernel counts their cores as free, gave 9.9, 9.6 and 9.9 ms in turn with 8.6, 12.5 and 9.5.

## Version 0.2.0 at half scale, with the machine fast

| Case | Result |
|---|---|
| `records` | Every guest dirtied 300 MB/s unthrottled, on 71% of the link, with at most 0.34 core of encoding. |
| `noise` | 95.8% of the link used, shares within 0.1%, memory flat. From a guest's send to its client the p99 was 20 ms, and a client's own wait 35 ms. |
| `witnesses` | No matcher was throttled, and their p99 was 3.5 ms. Shares were within 0.4%. |
| `neighbours` | The matchers' p99 was 1.46 ms alone, and 2.75 ms beside noise that took 96% of the link. |
| `drop` | `protected` throughout. Latency was back 0.9 s after the link. Matchers waited 51 ms at most, and record guests 309 ms. |
| `fill-rack` | Ten matchers of 1 GiB had a new standby in 4.4 s, where their raw bytes would take 7.6 s. Five had a new witness in 0.7 s. |

## A full link on 0.4.0

`bench/link --scale 0.5 --seconds 4 --seed 9137` runs ten guests on 12.5 Gbit/s, on 32 AMD EPYC vCPUs that also play every host, gateway and client. Each row is one run of a [case](../docs/benchmarks.md#benchlink). The other cases were not run on this version.

| Case | Result |
|---|---|
| `records` | Every guest dirtied 300 MB/s, unthrottled, on 59% of the link and at most 0.48 core of encoding. |
| `noise` | 95.8% of the link used, shares within 0.2%, memory flat. The p99 was 22 ms from a guest's send to its client, and 37 ms for a client's whole wait. |
| `neighbours` | The matchers' p99 was 5.1 ms alone, and 8.6 ms beside noise, with 95% of the link used. |
| `fill-rack` | **Missed**: ten matchers of 512 MiB had a new standby in 5.8 s, where their raw bytes would take 3.8 s. Five had a new witness in 1.4 s. |

At full scale that machine's cores bind before the link does: `records` would take about 45, and `noise` 30. One attempt at `noise` ended when the standby did not take the thirteenth guest.

## Can a guest outrun the link by lagging?

A guest that dirties 33 MB/s had its standby's link cut to 3 MB/s, and in another run its far witness's. The figures were alike.

| | Dirtied, MB/s |
|---|--:|
| The link is short. Nobody lags | 5.4 to 5.8 |
| That replica is also frozen for 0.7 s, and lags | 32 to 33 |
| The 4 s after it wakes | 18 to 19 |
| The next 4 s | 5.5 |
| The next, in which it is dropped and filled anew | 18 to 19 |

So a short link alone makes no laggard, and a laggard does throttle the guest. But the guest first gets about 50 MB further ahead after the replica has returned, and the link then has no room for that debt.
A stall of under a second so cost a whole resync. The state was `unprotected` throughout, and every reply was right.
The throttle for laggards waited a second unless the spell was brief. It now starts as soon as the link shows itself slow.

## A collapse is no cut

A replica steps aside after 10 ms. Behind 3 Mbit/s one entry takes 13 to 85, and the primary's question stands behind the entries. So a replica stepped aside, the guest ran 600 to 750 KB ahead before the first late echo, and it lagged for seconds.
No throttle can mend that afterwards: to be back in 500 ms, the guest would have to stop as the replica steps aside, and that is the pause which stepping aside is there to spare.

But the way back is still clear, and a frozen or cut-off host cannot use it. So a replica whose steady stream stops repeats its acknowledgement unasked.

| Rule | Runs in which a replica lagged for over 500 ms |
|---|---|
| Twelve, 4 ms apart. Each restarts the primary's wait | 1 of 3. The first entry took longer than all twelve |
| Sixteen, spread over 230 ms | 1 of 6. I had counted on each to raise the threshold, but the allowance for bytes hides such short waits |
| Three. Entries that are overdue when one comes are not late until they have arrived | 2 of 12, and 2 of 8 with six guests on the link |
| The same, without a budget of one for eight entries, which uneven traffic used up | 1 of 12, which was the idle neighbour, and 0 of 8 |

The runs are of `short-alone-standby`, `short-alone-witness` and `short-beside-idle-standby`, three or four at once on four cores of a machine at a load of about 140.
An idle neighbour has no stream that could stop, so it may still step aside. The price is that a cut of only the way to a replica holds replies for 500 ms, as in 0.4.0.
I took that for rare. But a virtual machine that is destroyed stops receiving before it stops sending. On separate machines that cost 540 to 598 ms, where it had cost 113. A repeat also counts as an answer, so a successor that outwaits the lease may wait a little longer.

## What fills a link of 2 Mbit/s

Six guests share one in `short-shared-2mbit-5ms`. Their replies had all but stopped. I counted the packets that left the narrow host, in kB/s of 250, in one run each.

| | Before | After |
|---|--:|--:|
| Answers to `ccr status`, seven times a second | 123 | 18 |
| To gateways: records, path tests, keepalives and TCP's acknowledgements | 49 | 22 |
| Heartbeats, pulses and their answers | 59 | 69 |
| **Entries** | **10** | **130** |

- A host's report has a record for each copy. Large answers are now compressed.
- A copy repeated its record to each waiting gateway every second. A hello now says which record the gateway has.
- A waiting gateway greeted three replicas ten times a second, and dialled them anew after each reply. After a second it now greets them three times a second, and it keeps the links for 2 s.

Two more changes came after that count. A copy whose reads of etcd are slow read again without a pause, which took up to 60 kB/s of the way in. And heartbeats go a third as often while the lease has lapsed behind a queue.

## The settings of 0.6.0

The receiving host grants every primary the same rate, set so that busy guests fill what quiet ones leave. Without `--uplink`, or on a slower link, it finds the real rate itself, assuming one link.
That takes 40 ms after a sharp drop, and up to 2 s otherwise. A stall lowers the rate only while its queue lasts. Meanwhile a queue of over 55 ms, or 35 ms for an idle guest, shows as `holding`.

A guest that needs more than its rate, or than its witnesses' disks take, goes through these steps:

1. Dense pages are compressed, with up to 0.55 core, or more while entries wait anyway.
2. Epochs lengthen to 8 ms of its rate, or up to 25 ms if it rewrites the same pages.
3. It is throttled: no callback starts while over 10 ms of its rate waits to be sent.
4. The gateways stop reading from its clients.

`ccr status` shows `throttled` once a guest has lost a tenth of its time. A primary sends an entry at least every 150 ms, and below about 10 Mbit/s for each dense guest even those queue. [Slow or dead](../docs/slow-or-dead.md) says what to do.
