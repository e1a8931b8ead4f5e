# Twenty racks on separate machines

## The questions

One machine holds 420 hosts only if they rest. It cannot say:

1. whether twenty racks at full rate disturb each other, through etcd or through the notaries that they now lend each other;
2. whether twenty failovers at once, each in a burst, are as quick as one;
3. whether 420 hosts with logs to replay come back together after a power cut, and what that costs etcd.

The smallest cluster that answers them is the whole fleet, of 525 machines. It can be had for under half an hour, so three racks of five matchers rehearse every step first.
They also answer what needs no scale: what `--survive rack` costs, and how soon a destroyed rack's workloads are served again.

## The rehearsals

Both had 35 machines. The first, of 9b280383, gave no wrong answer and lost no connection, and found these:

| Found | Cause | What was done |
|---|---|---|
| After a power cut, every standby went to another rack, and came back 7 to 15 s later | Its own host counted as just failed | A restored primary takes that host at once |
| A restore took up to 8 s, and `verify` 12 to 22 | A log's lines were replayed as patches, at under 100 MB/s | They are replayed as lines. The slowest return went from 10.2 s to 6.0, with shorter logs too |
| A far witness that had lost a third of its CPU gave its workload a p99 of 688 ms | Partly [a share that stayed low](stalls-and-shares.md). And a slow witness that still answers is waited for | The first is mended, and the second is not |
| A destroyed standby host seemed to cost 590 to 800 ms | That rack's gateway had 3.9 of 7 cores stolen, and its waits were as long before the fault | The report now says what was stolen |
| Fifteen workloads that got `--survive rack` at once put up to five witnesses on one host | Each saw the same loads | Nothing |

In the second, of 54c8302b, one `create` of fifteen failed before its primary's host had heard of it. The benchmark kept only `apply`'s last line, so the reason is lost. Two more rounds did not repeat it, and nor did the 400. It now keeps all of them.

## The run

[The fleet's page](../docs/fleet.md) has the table. Only 500 machines could be had, so there were three gateways in a rack and not four, and five racks had no spare.
That build let fills flood a link that is slower than its `--uplink`, as these were. It is [mended](stalls-and-shares.md), but the waits after a standby's death include it.
I had expected etcd, or cold paths to far notaries, to give trouble. Neither did. Nearly every miss leads to stolen CPU, and to what ccr does about it.

| A minute with bursts, ms, by server: half / 90% / last | Typical | Slowest 1% |
|---|---|---|
| **Order to reply** | 30 / 72 / 1,786 | **231 / 688 / 32,244** |
| The limit: two bare round trips (half / last) | 11 / 41 | 50 / 269 |
| Gateway's read to release | 26 / 64 / 721 | 131 / 295 / 1,384 |
| Primary's read to entry | 2.9 / 12 / 623 | 59 / 188 / 1,212 |
| Entry to release | 11 / 24 / 64 | 59 / 111 / 254 |
| The far witness's answer, last for 47% | 7.7 / 18 / 64 | 30 / 86 / 254 |
| The standby's, last for 33% | 5.6 / 11 / 29 | 31 / 78 / 111 |
| The home witness's, last for 20% | 3.8 / 10 / 51 | 17 / 61 / 213 |

| The median machine | Cores busy | Stolen | Stolen from the worst |
|---|---|---|---|
| Primary, of 3 | 1.3 | 0.36 | 1.8 |
| Standby, of 8 | 3.2 | 1.6 | 2.8 |
| Gateway with 6 or 7 clients, of 8 | 4.4 | 1.1 | 5.0 |

**The worst server was kept on its starved host for 35 s.** That host had lost over a third of its CPU, and its input queued. A starved primary leaves by way of its standby, and ccr asked that the standby's host have clearly more CPU.
It had lost 30%, so it was refused, as were others 827 times, though the primary only passes through there. Such a host now need only be no worse, and have a core idle. The host at the end must still be better. That rule has a unit test, and has not run on such machines.

**The fleet never sat still.** There were at least 239 switchovers, mostly in pairs, by which a primary left a starved host or returned to its own. Each leaves it `unprotected` for a fill. Three of the twenty hosts that were killed had lost their primary that way already.
Most of the other time `unprotected` was for a standby's link that "is full, or that host stalls". With a fifth of its CPU stolen, it did stall.

**A kill cost little beside the noise.** In the same 2 s, the median server that lost no primary waited 135 ms. The one wait over a second was at a server that had waited 1.0 s in the burst before. Over the next 23 s, three victims had waits over a second, of up to 8.6 s.

**The slow returns from the power cut were slow replays.** All 400 restores began 2 s after the hosts, and 95% had answered after 10 s. The last read for 31 s, from a witness whose host had been losing half of its CPU. A log may reach 1 GiB, so a quicker return needs a smaller `--log-limit`, and more merges.
The clients' backlog was worked off within 90 s by all but three servers.

**etcd** took 2 to 4.4 cores a member for the 6 s after the power's return, and 2 to 3.5 for some seconds of the first start and the creates. Its slowest calls were ranges of a rack's hosts. Its machines had 8 cores, so I do not know how much later the fleet would be back with two.

**Do racks disturb each other?** The same forty servers had a median p99 of 128 ms alone, 256 among all, and 156 alone again. The CPU stolen from their median primary went 0.30, 0.50 and 0.30 cores, so the machines shared hypervisors. etcd had no part in a reply, and notaries none while both witnesses worked. That points away from ccr, but does not clear it.

## Stolen CPU, and three racks

A server's p99 follows the CPU that was stolen from the worst of its four machines:

| Stolen | Under 10% | To 20% | To 40% | Over 40% |
|---|--:|--:|--:|--:|
| Servers | 5 | 66 | 253 | 76 |
| Their median p99, ms | 63 | 121 | 220 | 390 to 520 |

Three racks of five matchers, on like machines, showed [`--survive rack`](../docs/deployment.md#surviving-a-rack). The median server's p99 was 57 ms with it, against 42 without, in one run each.
When all of one rack's hosts were destroyed, its workloads answered again after 6 to 22 s, against a target of 30, with nothing lost.
