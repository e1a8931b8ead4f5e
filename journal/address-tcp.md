# TCP that another host can continue

A workload's address moves with its primary, and unchanged clients must keep their connections. This page is about the part between the wire and a connection's bytes: `src/protocol/tcp` and `src/edge`. The rules are T1 to T6.

All numbers are from `edge_test --gtest_also_run_disabled_tests --gtest_filter='*Measurement*V4'`, with the variables named. They are of network namespaces on four cores of a virtual machine whose load was about 60, under Linux 7.3, whose sockets use BBR. A stand-in plays the guest and the replicas.

## The design

The kernel runs TCP. A tc filter lowers each outgoing ACK to the committed input, and a successor rebuilds the sockets with `TCP_REPAIR`. A prototype had shown that this works. These lost on paper, and were not built:

| Design | Why not |
|---|---|
| A TCP stack in the image | Its timers dirty memory, and every ACK waits for a commit |
| Saving whole sockets each epoch | System calls for each socket and epoch |
| Holding all packets, as Remus does | Released replies wait behind uncommitted ACKs |
| A standby that taps the input | It must see twenty primaries' traffic |

The filter's decisions are C functions in `gate.h`, so the simulation runs the same code as the kernel.

## The address is never assigned

The prototype put the address on a device in a namespace of its own, which takes `CAP_SYS_ADMIN`. Assigning it in the host's namespace has other faults. Linux would answer ARP for it on every device, past the filter. Every wildcard listener would be reachable at it. And it would stay after a crash.

So the filter marks its packets, one routing rule delivers that mark locally, and the sockets are transparent. The process answers ARP itself. That also settles resting: a question that finds no lease asks for a commit, so nothing need renew an idle workload's lease.

- **Each address has its own programs and maps.** One ring for each loop needs no locks, and a flood stays with its address. A packet passes every address's program on that host. Loading takes 13 ms, so a standby does it ahead, and attaching takes 0.1 ms.
- **A last filter stays on the device,** and drops a socket's packet that no gate has passed. Without it, an ACK that waits for a neighbour's MAC could leave after its filter was detached.
- **A peer on the primary's own machine** would be reached by `lo`, past the filter. The first version refused such peers, so a failover onto a client's machine cut that client off. A filter on `lo` would also have needed `accept_local`. Now such a socket takes its own address for the peer's, and the filter translates.
- Without `CAP_PERFMON` the verifier refuses to read stack that only a helper has filled. The tests run with just the three capabilities, which showed that at once.

## The kernel never sends our FIN

A socket that closes first goes into TIME-WAIT, and a repaired socket cannot then take its ports. The prototype set `tcp_max_tw_buckets=0` in its namespace.

| Way without a sysctl | Verdict |
|---|---|
| `SOCK_DESTROY` | Needs an optional kernel feature |
| Reset the TIME-WAIT socket | Fails under `tcp_rfc1337=1` |
| Hide the peer's FIN from the kernel | We would end a stream on a flag that the kernel has not validated |
| **Never shut the socket down; the filter sets FIN on the last segment** | Built. The owner repeats the FIN, and only its ACK is unvalidated, which must match 32 bits |

## Floods

SYN cookies would send a SYN-ACK before any commit. A client whose last ACK is then lost in a failover would wait for ever for a server that speaks first. A cap alone lets a flood shut others out.

So beyond 1,024 handshakes, a SYN gets a bare ACK whose number is a cookie, and lies behind the SYN's. A real TCP answers that with a reset, and its next SYN is admitted. This needs no commit and no shared secret. A firewall that drops the odd ACK keeps its clients out while the flood lasts.

The owner answers challenges itself, 256 for each turn of its loop. On the whole cluster, 250,000 SYNs a second outran that and filled the ring, which also carries ARP. Open connections went on, but five new clients made only 6 connections in 45 s, amid failovers.
So strangers now get half of the ring, and one that has sent a reset gets three quarters. The clients then made 53 in about 20 s, with no failover. That is still slow: a first SYN is lost as often as the flood's are, and its retry takes a second.
So the filter now sends the same challenge itself when the ring has no room, and no SYN is lost. Both use SipHash, as a filter can call no library. That flood was not run again.

## Output is committed once

Replies are already in the stream's output. Counting each connection's produced and acknowledged bytes in each epoch would take more bytes, and an `ioctl`. Instead the stream's `confirmed` offset is a **mark**, cut every 20 ms, and the records say only where each connection stood at the mark. The filter reads `snd_una` from each segment that leaves, so a busy connection needs no system call.

| `CostOfARequest` | Requests a second | Primary's CPU for each | Changes for each | Late ACKs |
|---|---|---|---|---|
| 200 peers, 100 bytes | 48,700, which one thread of clients limits | 10.4 µs | 4.0 bytes | 0 |
| One peer, 100 kB | 599 | 222 µs | 14 bytes | 0 |

The CPU includes one `recv` and one `send` for each request, the stand-in, and the client's receiving in the kernel. It was not compared with plain sockets here; the prototype measured 13.9 against 14.4 µs.

## Why large messages waited over a second

My first measure was the gap between bytes, which showed 303 ms at worst, and I took the problem for gone. Timing whole messages brought it back.

A capture showed the client silent for 862 ms, with nothing in flight and an open window. It had timed out, resent one segment, and got its ACK 215 ms after the last one. It then sent four segments, and slept for 4 × 215 ms. So BBR had taken one segment in 215 ms for the path's rate.

The sleep grows with the burst. So the first ACK after such a timeout now has a window of 128 bytes, and the ACK of those corrects the rate.

| `LongestWaitInEachFault`, ms for a whole echo of 100 kB | Before: kill, median and worst | Silent | After: kill | Silent |
|---|---|---|---|---|
| 8 peers, commits of 10 ms; 60 and 48 faults | 309, 1,307 | 343, 1,434 | 312, 357 | 353, 507 |
| Commits of 20 ms, with offloads; 4 peers before, 16 after | 355, 542 | 389, 1,655 | 514, 746 | 517, 604 |
| No SACK; 4 peers before, 8 after | 360, 384 | 456, 903 | 387, 770 | 503, 798 |
| 1% loss each way; 40 faults | 431, 2,226 | 426, 2,495 | 335, 764 | 444, 1,169 |

Only the first row has the same large peers on both sides. The slowest wait with loss was a resent segment that was lost again.

## What a server cannot shorten

The standby acted 15 ms after a kill and 120 after a silent death. Streaming clients then waited 85 and 165 ms, since their next request draws a SACK.

A client with one request in flight waits for its own timer if that request was not committed: 227 ms after a kill. Duplicate ACKs do not move a sender that has SACK, and a false SACK would be a lie. A lost SYN costs its sender a second.

Starting takes 10 ms for 200 connections, and 165 ms for 5,000, of which 95 are for making sockets.

## What the simulation found

It passed its first 1,000 seeds untouched, so the mutations came next, and three survived. Two scenarios were too weak, and the stand-in never read a FIN ahead of its guest.

Seed 13390 then hung. A FIN had left while the socket was still resending inherited output, and the peer's ACK of it was not lowered, so the socket dropped every later segment. After the fix, 49,500 further seeds passed.

A test on the real kernel once seemed to show an ACK before its commit. It had looked at the wrong record: two SYNs that wait for a neighbour's answer swap places in one run of sixteen.

## On the whole cluster

`tests/posix/debian/by-address` serves Debian's servers at an address. Each client kept its one connection. These are the longest waits in ms, of two faults of each kind, or one for `ordermatch`. The clients have one request in flight, so most are their own first or second timeout.

| Server | Kill | Silent death, freeze or cut | Power cut of all |
|---|---|---|---|
| Redis, also under `redis-benchmark` with 50 clients | 249 | 239 | 3,317 |
| Mosquitto with TLS, over IPv6 | 220 | 472 | 3,441 |
| QuickFIX's `executor` | 241 | 455 | 3,585 |
| QuickFIX's `ordermatch` | 235 | 228 | 2,557 |

An echo server with a `main` then met random faults, restores and resizes among them, under short connections, resets, slow readers and 1% loss. That found two bugs where the stream meets the records. Both needed an outage, and a client that is in mid-transfer.

- **Live clients were reset five seconds after an outage.** They had answered the probe, but had yet to resend, because their timers had backed off. Only a peer that has not answered is now ended. Forged ICMP errors would make Linux undo its backoff, but they break a client that has set `IP_RECVERR`, so I did not try them.
- **A guest never wrote again.** Its credit was held back while the peers were probed, the next successor inherited the debt, and paid it only when the socket took more output. None was left.

After those fixes, over 60 further faults lost and hung nothing.

An IPv6 failover in a cluster's first two seconds took 2.4 s. The kernel asks for a neighbour from its link-local address when a packet's source is not its own, and that address was still tentative. With a wait of four seconds before the start, it was gone. A device without such an address is now refused, but a tentative one still passes.

## Not shown

- Any other kernel. The features used are all in Linux 5.19, but an older verifier may object.
- Real cards, switches and firewalls, and clients other than Linux with BBR.
- A rollback of input alone. A peer that has been acknowledged more than the checkpoint has, and has seen no more output, hangs until it times out.
- A segment that the filter passes to the owner has its checksum tested only if it fits in 152 bytes, as SYNs and resets do.

## Next

- Measure against plain sockets on a quiet machine, and try io_uring for the sends of one release.
- Make a takeover's sockets while its first commit is under way.
