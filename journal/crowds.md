# Crowds of workloads

Each workload acts alone, so a host's death makes hundreds want the cores and etcd at one moment ([bug 44](bugs/bug-044-many-failovers-at-once.md)). `bench/many-hosts` has the cases:

    bench/many-hosts idle
    taskset -c 0-7 bench/many-hosts kill --primary host0
    bench/many-hosts stall-etcd elect --tls
    bench/many-hosts restart --workloads 400
    bench/many-hosts idle --hosts 420 --racks 20 --workloads 400

None has been run at those sizes yet. With 100 workloads on twelve hosts, before the changes below, an idle one took 1.8% of a core.

## What a host's death cost

Twelve hosts, three etcd members and the clients shared four cores with other work, so these figures only rank the steps. Each is one run, with a request every 0.5 s for each workload.

| | Primaries killed | Median wait, s | Longest, s |
|---|---|---|---|
| Before | 40 | 1.2 | 2.3 |
| Before | 100 | 13.1 | 16.3 |
| With steps 1 to 4 | 60 | 4.9 | 6.8 |
| With all seven | 60 | 1.0 | 1.6 |

The steps were not timed one by one. Each removes something that a profile showed.

1. **Repairs take turns,** two at a time for each host. Each replica that a workload still has puts it back 10 s in the line. A strict order would let those for which no host has room block the rest.
   A turn ends after 250 ms, since links and disks pace the copying, and a host that does not answer must delay nobody.
2. **One refusal is enough** to redial every 100 ms, not every 2 ms. A dial builds its TLS greeting before it connects, and refused dials took a quarter of the survivors' CPU. A gateway's stream also looks less often as its wait grows.
3. **Batches gather for longer just after a crowd:** 2 ms for each transaction of the last batch, up to 20 ms. A call costs etcd far more than a step of it does. A lone swap waits for nothing.
4. **A record is encoded and parsed once** for its five notaries.
5. **A standby probes a primary whose links close late.** A host with many copies took over a second to close its sockets. Its standbys took it for silent, which costs a read and a second swap each.
6. **A process's links take turns at an address that refuses,** so a dead host costs twenty dials a second, however many copies it had.
7. **Repairs wait behind takeovers** on the same host, for 3 s at most.

I expected etcd's queue to be the cause. But lookups and swaps were already batched, with lanes of their own for swaps and leases ([bug 291](bugs/bug-291-etcd-retry-storm.md)). etcd was slow because the hosts starved it, until it held elections.

Each repair also reads and hashes the program about five times. Remembering the hash was rejected: the check exists to find a file that has gone bad since.

## Creating a crowd

A primary takes a named host as a preference, since it must also replace a copy whose host has died. In a crowd it passed over a host that was filling four copies, and `create` then failed. Now `create` waits for that host, and has the copy moved there.
Making the name binding in the primary was the other way. It would leave a workload unprotected while that host is busy.

## Limits

500 copies on a host and 1,000 workloads on a gateway bound threads and descriptors. They were chosen, and not found by running into them. They are checked against what nodes last reported, so simultaneous creates can pass them by a few.

## Quiet workloads: a design, not built

An idle workload wakes threads about 270 times a second: 185 for heartbeats, 45 for reach checks, and 24 for gateways' keepalives. The target of 0.3% of a core leaves room for about 45.

- After 3 s without a release, the primary announces a rest of 250 ms in its heartbeat. Replicas extend their patience by it, but not the lease that allows a release. So the first reply after a rest costs a round trip, and safety does not depend on resting.
  That would about halve the cost, and a silent host's idle workloads would fail over 250 ms later.
- To lose that delay, and the rest of the cost, the control link's beat must stand for all resting copies of a pair of hosts, and name those whose threads are stuck. Reach checks must move to it too.

## What would limit 20,000

By reasoning only. Idle heartbeats would take some 300 cores. `ccr status` reads every record and asks every host. Each gateway's watch hears of every record, whatever its rack. Each host renews its own lease, which made 1,000 idle hosts cost etcd 2.6 cores.
