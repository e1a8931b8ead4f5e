# Output in shared pieces, a bounded amount in each turn

Slow readers and broadcasts made the primary's loop copy hundreds of megabytes in one turn. It missed its heartbeats, and each successor began with the same turn.
The bugs are [11201](bugs/bug-11201-slow-readers-set-off-failovers.md), [11202](bugs/bug-11202-broadcast-deposes-the-primary.md), [11205](bugs/bug-11205-slow-readers-take-the-hosts-memory.md) and [11206](bugs/bug-11206-switchover-resets-a-large-reply.md).

## The design

| Work | Was | Is |
|---|---|---|
| A copy of the table, for a resync, a renewal or a successor | Every stored byte | 56 bytes for each piece of 64 KiB (`tcp::PieceRun`) |
| A successor's check | Every stored byte, before the takeover | 4 MiB then, and each piece before it is sent |
| Delivery of released output | All in one turn | 2 MiB of copying, where an event counts as 64 bytes |
| Writes to an address's sockets | All in one turn | 512 sockets at a time, and 2 MiB of backlogs in a tick, round robin |
| A gateway's writes | All in one turn | 4 MiB, and then only clients with at most 4 KiB |
| A multicast of 256 bytes or more | Copied for each receiver | Kept once |
| Saving a checkpoint | Four more copies | None: a `Rope` of the pieces is hashed, and written or sent |
| Loading one | Three copies at once | One. The pages of the source go as they are copied |

No format changes.

- **Input counts as answered only once its output is delivered.** So clients' turns follow the delivery, as at a gateway.
- **No mark stands among inherited output,** and a successor starts only after all of it, as before.
- **A record follows the acknowledgements of a peer that has much output,** every 250 ms and ahead of the marks. Otherwise a successor would send a whole broadcast again before anything new.
- **Full records leave output in the stream.** A record holds a multicast by itself, so 1 MB for 2,000 clients would be 2 GB there. Healthy receivers get 10 s, or until 8 MiB stand behind it.

## Memory

Stored output is in a primary's table and its sockets' queues, in its witness's manifest, and for moments in that witness's renewal and scrub. With a quarter of slack that makes up to six copies on one host.
So a workload may store a sixth of what its tightest host has free. A standby books that room too, since it may become such a host.

## Measurements

Single runs on four virtual cores that lost 30 to 45% to the hypervisor, beside compilers. So the waits are upper bounds, and nothing was timed against the old code. The last five are of `tests/lab/much_output.py`, which checks every byte.

| Case | Before, by the testers | Now | The modest client's longest wait |
|---|---|---|---|
| 7 clients are 50 MiB behind, and a witness dies | 2 to 5 failovers | None in three runs | 1.4 to 2.3 s |
| 300 MiB unread, `--memory 256MiB` | 1.9 GiB | 221 to 250 MiB, by resets | |
| 1 MB to 1,000 clients | 2 failovers | None in three runs | 0.3 to 0.4 s |
| 1 MB to 2,000, and the primary is killed with 1.9 GB unsent | 13 failovers with no kill | All get all. 229 MiB | 0.64 s |
| The same to 1,000, through a gateway | | All get all. The gateway has 30 MiB | 0.37 s |
| 900 MB unread, and the primary is killed | 4.5 GiB, and no answer for 30 s with no kill | All get all. 1.7 GiB | 0.74 s, and 0.33 in the failover |
| 900 MB offered to hosts of 2 GiB, and a witness dies | | 11 of 18 are reset. 819 MiB | 1.2 s. One run of two had a failover after 327 ms of silence, not traced |
| One reply of 440 MB, and a switchover | A failover | It gets all | **16 s,** of which 12 for that epoch |

The simulators' replies are too small to end a turn early. So both were also run with one event, one socket and 500 bytes for each turn: 300 seeds by address and all of `tcp_test`'s scenarios passed.

## What was not built

| Option | Why |
|---|---|
| Spill stored pieces to disk | The witness holds the same bytes in its manifest, so it would need pieces that point into that file, and a streamed load. It would also take the witnesses' disks three times over, and put a read on the way to a socket. Without it, a host with little free memory resets slow clients sooner than `--client-buffer` says |
| Let the sockets' queues share the table's pieces | It saves one copy of six, and needs a hand-back after each commit |
| Bound a turn by a count of events | 2,000 events a turn would send ten small multicasts to 2,000 clients in 20,000 calls, and not in 2,000 |
| Load by slicing one buffer | One stalled client would pin the whole checkpoint |

## What stands in the way

- Epochs are in order. Everybody waits while one callback's very large reply crosses the link, and then until all but 16 MiB of it are acknowledged or stored.
- A gateway's bound of 1 GiB counts a multicast for each receiver, since its hand-over writes each backlog whole.
- A copy of the table, and the look for dead and stalled clients, still visit every connection.
