# Making waiting visible

At twice a guest's capacity, in a callback of 2.6 s, or behind a frozen gateway, clients waited for seconds and the workload was
`protected`. The only figure, the hold, begins when the guest has a reply, so all three lay outside it.

## Where to time it

| Option | Verdict |
|---|---|
| A stamp on each request | The gateway does not know where requests begin, and it would cost bytes and a clock reading for each |
| Stamps in Input and Output | Changes the two messages on the reply's path, which must stay readable by 0.3.2 |
| Each side notes a stream offset and its own time for each batch | **Chosen.** No clocks are compared. Both loops have the time already, so a batch costs a push and a pop |

A batch weighs as much as its bytes: in a burst batches are few and large, and would otherwise vanish from the p99.

The primary judges, since `ccr status` asks only hosts, and only the primary can tell the guest from the replicas. Gateways send it
their figures four times a second. Going through etcd would have meant a write for each gateway at that rate.

## What no timer sees

The first guess was that the age of unreleased input would show an overload. It cannot: a gateway reads only 4 MiB ahead, which is about
0.1 s of a matcher's work. The rest waits in sockets, and then in the clients' own buffers. Kernel timestamps, or a marker placed with
`FIONREAD`, would reach the gateway's sockets but not those buffers. So the figure is the time since the gateway last caught up with
a client. It is an upper bound: a bulk load that keeps a guest saturated for a second counts too. The stage to blame is then the one that
holds the window.

A frozen gateway reports nothing, while its kernel goes on accepting clients. Its registration lapses just as a stopped one's does. What
differs is that its link stays open, so the primary counts silence on an open link, also after it has retired that gateway.

## The guest

Its loop reads the clock once a turn, so the busy time and the longest callback cost a subtraction and a store. A callback that has not
returned is timed by the host, to within 0.2 s, which works for old guests too.

`/health` stays as it was. A load balancer that dropped every gateway of one slow guest would stop all the other workloads.
