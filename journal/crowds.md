# Crowds of workloads

Each workload acts alone, so a host's death makes hundreds want the cores and etcd at one moment ([bug 44](bugs/bug-044-many-failovers-at-once.md)). `bench/many-hosts` has the cases:

    bench/many-hosts idle
    taskset -c 0-7 bench/many-hosts kill --primary host0
    bench/many-hosts stall-etcd elect --tls
    bench/many-hosts restart --workloads 400
    bench/many-hosts idle --hosts 420 --racks 20 --workloads 400

With 100 workloads on twelve hosts, before the changes below, an idle one took 1.8% of a core.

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

## A restore that never came

A test that kills the standby and then the primary once saw no restore for 30 s, on a very busy machine. The guess was that `create` had named only four notaries. So the fifth host was frozen during `create`.
If it stays frozen until both are dead, the workload does wait, as the rules say, and `ccr status` names the hosts. If it returns just after `create`, the primary has added it in time.
Freezing each copy's host for 4.5 s beforehand did not stop the restore either. The failed run's logs are gone, so this fits the guess and does not prove it.

## Limits

500 copies on a host and 1,000 workloads on a gateway bound threads and descriptors. They were chosen, and not found by running into them. They are checked against what nodes last reported, so simultaneous creates can pass them by a few.

## Storms

`bench/many-hosts storm` aims at the batches of swaps and lookups, the notaries' group commit and links, and the repairs' turns. It wipes one host. Then for 10 s it keeps killing or freezing one to three hosts and any of etcd's members, 0 to 600 ms apart.
Twelve storms of four seeds struck 36 workloads on seven hosts, each asked ten times a second. Every answer was right, all returned to `protected` unaided within 3.1 s, and `ccr verify` found all copies equal. Three more, with stopgap logs and a request every 2 s so that the workloads rested, did the same.

## At full size

[The fleet's page](../docs/fleet.md) has the figures. With TLS, all workloads were `protected` 0.80 to 1.07 s after a stalled etcd's return, in six stalls each with 20 and with 200. These targets were missed:

- **An idle workload** costs 0.4% of a core, [since it rests](resting.md). From 200 to 400 workloads, each further one cost 0.22%, and the rest is the daemons' own idling.
- **200 primaries killed.** In the slower run the takeovers were spread evenly over 3 s. A profile of 100 on four cores found those full, and flat: standbys and new primaries took 23%, the hosts' other threads (JSON, libcurl, TLS) 22%, etcd 20%, witnesses 10% and gateways 9%.
  So it is not one slow step. The guess is that copies which wait keep asking each other every 3 to 25 ms, and so prolong the wait. Backing those off, and holding back events and repairs until the last takeover, were not tried.
- **etcd** takes 5.2 cores for 420 hosts, against 5.6 before resting. By count, most requests are the five reads a second by which each standby's host tests etcd. They are what ends `protected` within a second, so half a core needs a cheaper test than a transaction in JSON.
- **2,000 workloads.** A host has about 30 threads, and a workload adds eight with its guests, so 1,000 hosts pass Linux's default `pid_max`. On 18 hosts, 1,638 were created without a warning before the run's 130 s ended.

Creating 200 on one host took 41 s, and takes 28 now that a request no longer wakes all that host's copies. Twenty dense guests on one named standby were not run.

## The question for separate machines

On one machine every daemon shares the same cores, so a crowd's pause there mostly measures their shortage. It cannot say:

1. Whether twenty racks at full rate have a p99 within 1.25 times that of one rack alone. They share only etcd, so any excess is etcd's or the worst machine's.
2. Whether 400 matchers serve within 15 s of a power cut, when each has its own cores and etcd has four.

One rack answers for its own pauses, and should run first. [Bug 360](bugs/bug-360-many-hosts-after-a-stall.md) should be traced before the second question is asked.
