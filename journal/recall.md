# Handing a successor the input that was not committed

The first design gave back one segment of each connection. [What ships](#the-whole-flight) gives back all.

A kill paused an address's clients for 252 to 274 ms, against about 30 through gateways. The takeover was done after 80. The rest was the clients' own timer: a request that the dead host had not committed is lost, and Linux resends it after 200 ms. With 200 sessions some request always is. Each switchover cost the same.

## What makes Linux resend early

These come from reading its TCP, and from captures. Only the last row was built.

| A receiver could | Linux then | Verdict |
|---|---|---|
| Send duplicate ACKs | Ignores them, if SACK was agreed | No |
| Decline SACK, and send duplicates | Counts no more of them than it has segments in flight, less one | Nothing for a lone request, and worse under loss |
| Shut the window and open it | Resends nothing that is in flight | No |
| Hold back an ACK, so that a new one arms a tail loss probe | Adds 200 ms to that probe if one segment is in flight | No |
| SACK uncommitted input, and renege | Resends after 10 ms. But it drops a block that starts at the ACK, and marks no part of a small segment | Nothing for a lone request |
| Forge a SACK or an ICMP error | Resends | A lie |
| Truly have a later segment, and SACK it | Resends all earlier ones at once (RACK) | **Chosen** |

A streaming client soon fills its congestion window, so it sends no later segment by itself. Its one tail loss probe goes to the dead host.

## Who has that segment

| Keeper | Verdict |
|---|---|
| The standby, from a mirror of all input | It would take twenty primaries' packets, and still lack those that came after the death |
| A second process that holds the sockets | systemd and the OOM killer end both |
| The old filter, with a log of all packets | Bulk clients would push a quiet one's request out |
| The old filter, pushing at the successor's announcement | A stale ACK in that segment would count as the peer's answer, and could hide a rollback (T5) |
| **The old filter, with one segment for each connection, which the successor asks for** | Built (T7) |

The filter stays attached when its process dies, and goes on keeping what arrives. A successor broadcasts one question, and then asks each machine that answers, for each peer whose answer to the probe shows a gap. The filter turns that frame into the kept packet. To TCP it is a late copy, so no rule had to change.

- The packet keeps its checksum. A new one would make a damaged packet valid, so only merged packets and those that were never on a wire get one.
- An owner that stops now leaves its filter for a second or two, for the sake of switchovers.
- It costs a copy of each segment, and 2 KiB for each connection.
- It does nothing if the whole machine dies, if the successor is on the same machine, or for a segment of over 1,460 bytes.

## The lease stays

A successor outwaits 66 ms. A refused dial does not prove the old owner dead: a firewall refuses too, and the old owner may then still release. The old filter could say that its process is gone, but the clients' link may be the only one that it hears, and that would make safety depend on an unauthenticated frame. Frames have since got a key, and [a dismissal](dismissal.md) ends that wait.

## What it gained

With a light load, the clients of Debian's servers wait 71 to 121 ms for a kill, and 214 once under `redis-benchmark`. They waited 220 to 249 before ([address-tcp.md](address-tcp.md)).

**In a burst the targets are missed.** These are of `bench/rack --burst --in-bursts --resident 128MiB --witness-dir tmpfs` on a quiet virtual machine of 32 cores, one run each. They are from before sockets were read by the rhythm of releases. No connection dropped, and every answer was right.

| Guests, and fault | Deaths | Median of the longest wait, ms | Worst | Target |
|---|---|---|---|---|
| 8, kill, no recall | 12 | 330 | 494 | 200 |
| 8, kill | 12 | 311 | 492 | 200 |
| 20, kill | 11 | 474 | 926 | 200 |
| 8, silent | 12 | 698 | 738 | 450 |
| 20, six kills at once | 6 | 808 | 1,131 for a bystander | |

Two later runs had that rhythm, on twelve cores of a busy machine. Sixteen kills among 4 guests gave a median of 274 ms and 418 at worst. Twenty silent deaths among 7 guests at half the rate gave 689 and 832.

A new connection waits 1,030 ms, for its second SYN.

I expected the timer to be the whole gap. A capture of a kill in a burst shows otherwise. The successor spoke at 68 ms, and all 200 clients were resending by 90. Five of them timed out in the whole run. But 20,000 requests then wait for one thread, so a commit takes 45 to 60 ms, and a client needs three or four to get its congestion window back. The narrow window below takes one or two of those.

The silent deaths fall into two groups, at about 380 and 700 ms. I take the second for takeovers that end after the clients' first timeout, whose next comes 400 ms later. Those were not traced, but a light run was: the standby waited 114 ms, and the pause was 260. On a virtual machine that loses CPU time it waits 200 ms, which is the clients' timer. Nothing that a successor says can hasten it, so only quicker detection would help.

Six silent deaths at once passed in one try. In the next there was no takeover in 60 s, while the six stayed down. They may have been three of some workload's five notaries, which the benchmark now avoids. That was not traced either.

## Large messages

The SACK misleads BBR as a timeout does, and clients of 100 kB slept for up to 2 s. So a large flight gets a window of 128 bytes before the recall too. Linux ignores a narrower window that comes with no new number, so a shut one goes first.

These are of `LongestWaitInEachFault`, with four peers and 25 faults of each kind, as the median and the worst in ms. The machine was busy.

| Version | Kill | Cut off | Power cut | Worst of all with 1% loss, in each run |
|---|---|---|---|---|
| No recall | 307, 371 | 312, 406 | 336, 465 | 791, 1,310, 1,658 |
| Recall, narrow only after it | 201, 260 | 205, 1,652 | 333, 441 | 2,319 |
| **Narrow before it too** | 198, 328 | 217, 251 | 333, 429 | 2,134, 2,811, 3,708 |
| Narrow only before it | | 274, 863 | | |
| The chosen one, narrow for up to 500 ms | | | | 1,689, 1,702 |

So with loss the bound of a second is missed, and recall makes the worst case worse. A lost packet outlasts the narrow window. Holding it longer helps, but would stall any TCP that does not use so small a window, and none but Linux was tried.

## The whole flight

| Change | Why |
|---|---|
| The filter keeps the last 4 MiB of input and SYNs in one ring, and gives back what is unacknowledged | No client resends, so none loses its window or its rate. Asking by connection went, and with it the narrow window before a recall. The asker proves by a keyed hash that it is a copy |
| A successor makes its sockets at once, muted, and feeds its guest | The lease's 66 ms were idle. It is not done after an outage, where a peer may be ahead of the checkpoint, and a guest with a `main` is fed only from the first release |
| A standby catches packets from 150 ms of silence on (T8) | With 200 ms of patience, the clients' first timeout went to the dead machine, and their second came at 600 |
| An inherited connection's backlog passes without a sample | **I had blamed the clients' congestion windows for those three or four commits. It was `Ration`,** which cut each backlog to 64 bytes, and let that grow eightfold in a commit |
| One pair of packet sockets for a host, opened first | Linux waits for a grace period as it closes each, before the replicas' links. With several addresses, a kill was noticed after 73 to 88 ms, and a neighbour's clients waited 150. Now the successor leads after about 45, and they wait 70 |
| A takeover counts as a surge | Its gain was not measured |

A ring for each connection would need up to 256 KiB each. Shipping the raw ring to the successor's process would halve the frames, but repeat TCP's checks there. Neither was built.

The first catch also took a halted workload's address, whose owner has no lease to claim it back with. It now needs a fresh read of the record.

### Deaths in bursts

`bench/rack --burst --in-bursts --resident 128MiB --witness-dir tmpfs --fault F --tries N`, on 32 vCPUs of AMD EPYC. Three racks of seven ran side by side, on ten cores each. In those, a host often had two primaries when it died.

| Guests, and fault | Primaries that died | Longest wait: median, worst, ms | A new connection's | The others' p99, and in a burst with no death |
|---|--:|---|---|---|
| 20, silent | 25 | 461, 559 | 1,033 | 109, 111 |
| 20, kill, with 11% of the CPU stolen† | 13 | 471, 10,557 | 231 | 143, 1,633 |
| 7, kill | 76 and 36 | 478, 1,278 and 462, 781 | 221 and 210 | 166, 158 and 173, 201 |
| 7, silent | 72 and 38 | 514, 2,158 and 544, 1,709 | 1,039 | 139, 177 and 158, 266 |

† It ended at a failover that had no fault. Its bursts with no death were overloaded too. The wait of 10 s was not traced.

The other 247 deaths dropped no connection, and every answer was right. **The targets of 200 and 450 ms, and of a second at worst, are missed.** The p99 is the median server's worst 100 ms.

A build with switches gave each change's own gain, as the median of five deaths among seven guests:

| | All | With the sample | No early sockets | No catch |
|---|--:|--:|--:|--:|
| Kill | 399 | 590 | 396 | |
| Silent | 488 | 560 | | 519 |

So early sockets gain nothing where cores are short. The standby's patience was 120 ms here, so the catch had little to do.

These are ms from the fault, for three deaths of each kind among twenty guests:

| | Verdict | Leads | Has its sockets | First release | First new reply | Longest wait |
|---|---|---|---|---|---|---|
| Kill | 40 to 99 | 65 to 163 | 82 to 172 | 144 to 248 | 165 to 274 | 310 to 460 |
| Silent | 120 to 129 | 130 to 157 | 139 to 172 | 183 to 213 | 216 to 234 | 363 to 447 |

What is left is the crowded machine. Each step waits for a core, and then 1.6 to 1.9 MB of input take another 100 ms or more. That backlog is served by connection and not by age, so the last connection's oldest request waits for all of it.
With three guests at a fifth of the rate, on three cores, a kill cost 96 to 121 ms and a silent death 291 to 306.

Six silent deaths at once took 305 ms at a fifth of the rate. For a second round, the benchmark found no six hosts that spared every workload its replicas and a quorum of notaries.
The rack has only two hosts that take no primaries, so three of each workload's five notaries are on hosts that may die. That fits the one run with no takeover, whose logs were not kept.

### Large messages again

`LongestWaitInEachFault`, with four peers of 100 kB, as the median and the worst in ms. With 1% loss each way there were 150 faults of each kind, and otherwise 20. The rig's kill includes the loading of a filter.

| Loss | Kill | Cut off | Freeze | Power cut |
|---|---|---|---|---|
| None | 192, 284 | 156, 196 | 156, 213 | 367, 467 |
| 1% | 296, 574 | 254, 473 | 243, 691 | 447, **2,504** |

A dead machine gives nothing back, so there the client's own timers still decide, and each of three runs had a wait of over a second.

## Next

- Serve a takeover's backlog in the order of its arrival, which the ring knows.
- Find what the first release waits for after a kill. It comes 60 to 80 ms after the sockets.
