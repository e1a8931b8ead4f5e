# Proving the paths that only a failover uses

On 0.3.2 a workload stayed `protected` through three faults that made its failover take 2 to 30 s: packets over 1,500 bytes
dropped between standby and witness, a replica's host that could send only 2 Mbit/s, and a log that was a full pipe.
Readiness rested on questions of a few bytes, which cross both bad paths. Figures are from `tests/system`'s network namespaces,
on a shared machine of 32 cores.

## The log

A failover logs on every thread that takes part. Lines now go into a queue of 4 MiB, which one thread writes.

| Option | Why not |
|---|---|
| `O_NONBLOCK` on standard output | Other processes share that flag, it tears lines, and a file on a frozen disk ignores it |
| spdlog's asynchronous logger | It is bounded in lines and not bytes, reports no gap, and joins its thread at exit, which a full pipe blocks for ever |

A broken invariant gives the queue 50 ms, writes its line, and aborts. A timer aborts it after 200 ms if that write blocks.
Otherwise its other threads would go on serving.

## The paths

These options lost on paper, and were not built.

| Option | Why not |
|---|---|
| Pad each workload's questions | A train is 112 KiB. At 1,000 workloads and a question a second, that is 0.9 Gbit/s for each path and direction |
| Large datagrams | A failover uses TCP. A clamped MSS or a firewall treats UDP otherwise, which errs both ways |
| Time a round trip in the process | A process that waits for a core looks like a thin link, and a burst does just that |
| One link for both directions | A blocked direction could not report itself |
| No `protected` until the first train is back | `ccr create` would wait for it, longest when cores are short. The price: a path that is bad from the start shows only after a second or more |

So each process has one test for each host, and the sender asks its own kernel what is unacknowledged after 100 ms. Kernels send and
acknowledge while processes wait. Cars of 16, 32 and 64 KiB empty a token bucket of 64 KiB, and the first late one ends the train.
A bucket of over about 90 KiB hides a thin link from so short a train. The bar of about 5 Mbit/s is far under the 4 MB/s of a
[slow link](slow-link.md): two delayed acknowledgements need most of the 100 ms, and 4 MB/s would then need a car of 400 KB.

| The standby's host | Result |
|---|---|
| Sends 2 or 4 Mbit/s, with buckets of 10 to 64 KB | Thin after 1.5 to 2.4 s, in seven runs |
| Sends 20 Mbit/s | Clear |
| Loses 2% of what it sends, for 20 s | Clear |
| Shares one core with every other daemon and 16 busy loops, under load, for 22 s | Clear |

The tests of three paths took 0.34% of a core with one idle workload and 0.24% with twenty, summed over all five daemons.

## What went wrong

- Full trains on a path that was known to be thin held replies for up to 460 ms, at 2 Mbit/s behind a queue of 400 ms. Without trains
  that was 11 ms. Such a path now gets cars of 4 KiB, timed by the process, and replies wait 19 ms at most. That timing can only clear a path,
  and busy cores could keep it from doing so. So every eighth train is still a full one, and costs that delay, as do the three that find the path thin.
- Behind a queue of 5 ms a path went from blocked to clear, and 340 ms later to thin. It now stays blocked until a verdict.
- The gateway's `Unreachable` would have saved a message, but it forbids a switchover and a drain, which are the way off a thin link.

## Probes filled a thin link

With six guests behind 2 Mbit/s (`short-shared-2mbit-*`), six paths fell in doubt together, and each sent 16 KiB each way with rests of 250 ms. That is only a second of the link in all.
But it kept a queue for 4 s, and a queue that is longer than the lease releases no reply. The scenario allows 5 s of silence.

| Build | Longest silence, s | Runs |
|---|---|---|
| Before | 6.5 to 8.0 | 4 |
| **A scout of 64 bytes leads each train, and is late after 55 ms** | 2.4 to 4.9 | 14 |
| A second scout of 8 KiB as well | 3.4 to 3.9, so it was dropped | 4 |
| No probes | 1.7 to 3.9, and once 8.7 for [another cause](greedy-clients.md#a-backlog-starved-single-connections) | 8 |

The scout needs no agreement among the paths that share a link. Longer rests in doubt would have kept a false `protected` for longer. Confirming with gentle trains would call a lossy path thin.
What remains is the train that finds a gap in the queue, and sends up to 48 KiB.

- Thin paths that end at one process take turns, 600 ms apart, whichever end dialed. At 750 ms, and with the usual rest too, `protected` returned over 3 s after the link was widened.
- A gentle train had 100 ms for 112 KiB, a higher bar than a full one's. Its last 64 KiB now have their own 100 ms.
- A path that has never carried a train is thin at its first late one. With large packets lost from the start, `protected` stood for 0.3 and 0.6 s after `create`, against 1.4 and 1.6 s.
  `create` took 0.43 to 0.55 s, against 0.48 to 0.62. To close that window, each gateway would have to vouch for its path first, and a new gateway would unprotect every workload meanwhile.
- Left: at 8 Mbit/s behind a deep queue, a car of 64 KiB takes longer than the lease. `slow_uplink` at that rate was not `protected` again within 3 s in three runs of four. It errs on the safe side, far under 4 MB/s.
