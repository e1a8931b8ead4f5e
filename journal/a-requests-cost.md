# What a request costs its primary, and what is left to take

This goes on from [fewer-packets.md](fewer-packets.md). By address, a lone guest's p99, the steady rack and the burst all miss their targets, and each comes down to CPU time.
The search was for work above the roofline. **It found two stalls, and no waste of over a twentieth.** The stalls are bugs [16700](bugs/bug-16700-loops-wait-for-the-task-list.md) and [16701](bugs/bug-16701-budget-doubles-a-bursts-wait.md).

The machine had 32 vCPUs of EPYC family 25 under Linux 7.3, and lost 40 to 60% of its CPU to the hypervisor. So no latency could be timed, and no loop ever polled.
The figures are counts, shares of a profile, or medians of operations so short that stolen time seldom meets one. The profiles are of one guest, and most were of a primary that had fallen behind.

## The roofline

`experiments/bare_sockets` serves 64 sockets with no ccr. Cells are µs for each socket, in three runs. On one machine a send includes the peer's receiving.

| | epoll | Read | Send |
|---|--:|--:|--:|
| Plain calls, BBR | 0.50 to 0.54 | 0.95 to 1.06 | 7.4 to 8.0 |
| CUBIC | 0.53 to 0.63 | 0.96 to 1.06 | 7.6 to 8.1 |
| Reno | 0.55 to 0.59 | 0.95 to 1.04 | 7.4 to 8.0 |
| One io_uring call for all, with fixed files | 0.47 to 0.55 | 1.5 to 1.7 | 6.9 to 7.6 |

So a request that comes alone costs 9 µs, and the 8 to 11 of ccr's sends are near the floor. io_uring would save 0.5 µs of a send, and loses as much on a read. It was not built. Nor does the congestion control matter.

| For a request that has an epoch to itself | The least | Counted |
|---|--:|--:|
| Packets with the client, each way | 1 | 1 |
| Reads and sends | 3 and 3 | 3.6 and 3.8, with heartbeats |
| Waits for events | 3 to 5 | 6.8, with timers |
| `epoll_ctl`, for the read rhythm | 0 | 1.9 |
| `SIOCOUTQ`, since its session then rests | 0 | 0.9 |

Where requests came in batches, the sockets also made 0.7 bare ACKs for each reply, which the filter swallows. Those that a read causes take 1 to 2% of the thread.

## What the fixes since 943205bf added

| | Share of the primary's thread |
|---|--:|
| All packet filters | 4.0 to 4.9%. In 943205bf, 3.9% in one profile, leaving out its stall |
| Of that, finding the gate, which misses the cache | 1.0 to 1.5% |
| All checksums, those of entries too | 0.3 to 0.8%; 2% for replies of 16 kB |
| The windows' accounts, and urgent bytes | Under 1% |
| Messages to conntrack, with lasting connections | None seen |

Together that is 2 to 3%, and none of it was removed. The budget's cost was [not in CPU](windows-from-one-budget.md#a-burst-is-no-overload).

A filter loads in 67 to 94 ms of CPU here, once warm. A third of that zeroes its maps, and the verifier follows only 6,600 instructions.
I meant to give the canary small programs of its own. But its load is also how a host learns that its kernel accepts the real ones, so it stays.

## A turn

A temporary build repeated each turn 40 times (`attempts/repeated-turns.patch`). With nothing to do and a warm cache, a primary's turn takes 2.8 µs, a standby's 0.6 and a witness's 0.4.
An epoch has five or six, so by estimate they take a lone primary a fifth of its core. Over half is `Primary::tick`, in which no part has over an eighth of the turn: sending to replicas 12%, and seeking a recruit 9.5%.

| Idea | Why it was not built |
|---|---|
| Skip the turn of an acknowledgement that releases nothing | It would save 6 µs an epoch. But a busy loop already takes several in one turn, so a request would gain about 3 of 200 µs |
| Link-time optimization | It suits so flat a profile, but each test program would link for longer. Not measured |
| Prefetch the connections of a batch | Their cache misses are 9% of the thread, so at best 1.5 of the steady rack's 48 µs |

## `ccr-kv`

Fifty clients, one profile each. With SETs of 3 bytes by address, the kernel has 59% of the primary's thread, and no function of ccr's has over 1.1%.
With values of 16 kB, copies have 4 to 7%, by address and through a gateway alike. For GETs of that size zstd has 26 and 32%, though the link was local and the witnesses were on tmpfs.

## What to try next, on a quiet machine

1. **Smaller output marks for a lone guest.** One passes every 20 ms, and changes most connections' records in one entry, on all four copies. That takes the primary 220 µs, or 1% of its time, which is just where a p99 lies. An earlier probe spread only the search for acknowledgements. Cutting a mark after 16 batches would spread it all, for about 0.7 µs more a request.
2. **No compression for stolen time.** Late answers seem to have called for it above, when cores were what was short.
3. **Moves between cores that are all crowded.** With four such cores, each of two primaries moved itself 24 times a second, and then waited 4.5 ms on average for the new core. But [deleting the moves lost](rhythm.md#mechanisms-for-a-crowded-machine) before.
