# Parked input, and why the rack was `holding`

This goes on from [the-bad-minute.md](the-bad-minute.md). By address, the rack's minute had a worst p99 of 1,343, 868 and 307 ms, and two of those runs were `holding` for over 0.1% of it. 59e814cd had 356 to 401 through gateways.

All runs are of twenty guests on 32 quiet vCPUs of AMD EPYC, in three sittings. A temporary build logged each hold, each write of over 100 ms, and each primary's work ten times a second (`attempts/parking-ways.patch`, for 84052eb3). The copies were not compared.

## The holds are the disk's

Of four traced minutes, three met the disk's slow gear, with a p99 of 328 and 373 ms by address, and 352 through gateways. In each, some 20 to 70 durable writes took over 100 ms.
One had three holds, of about 10 ms each, and all at the same moment, between two bursts. Writes of 21 to 62 kB, on four hosts, had each taken 274 to 279 ms. No lease had lapsed, and the witnesses' loops were answering.

A replica that stores nothing for 250 ms makes its workload `holding`, which is true then. So the disk must stop for about a third of a second to fail the check, and nothing in ccr can hide that. It can only write less.
The two failed runs had no trace, so that they were the same is an inference.

A fifth minute, with compression switched off, collapsed: the disk wrote 365 MB/s throughout, the p99 was 18 s, and the client gave up. The load needs only 235. Its logs were lost, but that figure led to the next section.

## What differed by address

Input that no epoch has consumed within 50 ms was *parked*: committed as it is, so that its ACK can go before the client resends. Behind a slow disk, the throttle keeps an epoch open for up to 100 ms. So nearly all input was parked, and each witness wrote it beside the entries that consumed it.
Even on a quick disk a burst parked 7 to 13 MB of its 72. With the disk capped by a cgroup it was 18 to 84.

These are runs of 15 s with three bursts and 256 MiB. Cells are the worst server's p99 in ms, and a * marks a run with 2 to 10% of the CPU stolen.

| Parking waits | Cap of 340 MB/s | 300 MB/s | Parked in a burst, MB |
|---|---|---|---|
| For 50 ms, as it did | 307, 565*, 672* | 328, 631 | 18 to 84 |
| Also while entries wait for a replica | 279* | | 14 to 15 |
| And while a reply has been held for 25 ms | 152*, 182*, 195* | | 3 to 9 |
| **And while the guest works through a surge** | 166 | 150, 178 | 0 to 1 |
| Through gateways, with no split lines | 389 | | |

On a quick disk single bursts did not change beyond their noise. Two whole minutes had 115 and 118 ms, against 143 in another sitting. Three kills in bursts cost 287, 351 and 363 ms, against 365, 374 and 456.

The wait ends at 800 ms, since the filter shuts a window whose ACK has been held for a second. Without that bound, one client that the guest does not read would go unacknowledged for as long as far replicas are busy with the others.
A longer fixed wait was not tried: at 200 ms a stalled guest's clients resend, and a slow disk's epochs take longer than that.

## What else was tried

| Way | Result |
|---|---|
| Epochs of 8 or 16 ms in a surge, by address | The worst server had 168 to 195 ms in a burst, against 152 to 211 |
| No split lines by address | 195 to 299, against 162 to 219 |
| Never compressing | 164 and 199 on a quick disk. It is the 182 above, and the collapse before the fix |
| No `StandingQueue` | The 565, 631, 152 and 150 above. Once nothing is parked, no cap here made it fire, so it is untested where it should help. It stays |
| No `Contention` | One run of 15 s failed its check: a witness stepped aside in the first burst, and left 0.29% unprotected. It stays |

## The tick's aim

Through gateways, with no split lines, a steady rack's typical reply still took 12.7 ms against 59e814cd's 11.8. The cause was not found. But the tick decides most of that time, and its aim had only been tried at 10% and at [20%](one-disk.md#the-shorter-tick-is-taken-back). Two whole runs each:

| The primary may wait for a core | Typical reply, ms | Worst p99 | Cores | MB/s to disk |
|---|---|---|---|---|
| 10% of its time | 11.8, 12.7 | 23.3, 23.6 | 20.3 | 277 |
| **12%** | 10.0, 9.9 | 22.3, 22.8 | 21.5 | 289 |
| 15% | 8.2, 8.2 | 20.0, 20.7 | 23.4 | 301 |

Bursts were the same at 10 and 12%, both ways. 15% would take the slack that a slow disk needs. Four guests had 3.8 and 5.7 ms in one run each, which is within that row's usual spread.

## Whole runs

[The earlier figures](earlier-figures.md#the-rack-of-060-beside-050) have b57b7324 in turn with 59e814cd. Two minutes of three passed their checks, both ways, and so did 59e814cd's.
In the other round the hypervisor took 8 to 20% of the CPU, and all three failed. In the two runs through gateways the disk all but stopped, at 3 and 4 MB/s. By address it wrote steadily during the hold, so there it was most likely the cores.

Neither passing minute by address met the slow disk, so the fix's gain there rests on the capped runs. Through gateways, the one undisturbed minute had 182 ms against 131 and 150. The tick's new aim is the first suspect, though short bursts did not show it.

A kill in a burst paused clients for 2.2 s once, with 13% of the CPU stolen. The other servers' waited as long. It was not traced.

The manual's picture was drawn by `harness.plot.draw` from that sitting's series, rounded to whole ms, with one label for the second burst and its kill.

## What is left

A profile of 160 ms of a burst, in cores. Both fill the machine.

| | Guests | Client | Primaries and gateways: kernel | User space | Replicas |
|---|--:|--:|--:|--:|--:|
| 59e814cd, through gateways | 7.6 | 8.6 | 5.0 | 3.7 | 3.3 |
| By address | 7.1 | 8.8 | 5.4 | 3.2 | 3.8 |

So a request costs about the same. By address one thread does what three did, and it waits for a core for a quarter to a half of a burst, even with its boost. The median server's worst 100 ms are 100 to 125 ms, against 93 to 103.
[Sends on a second thread](fewer-packets.md#not-built) are still the next thing to try.

One guest had a typical reply of 0.25 ms by address and a p99 of 0.69, against 0.18 and 0.44 through gateways, and 0.17 and 0.36 on 59e814cd. Its profile was taken while the hypervisor stole CPU, and shows only polling. That row is not traced.
