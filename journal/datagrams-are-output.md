# Datagrams are output

## The problem

A reply is fenced by its gateway, kept by the replicas until it is confirmed, and counted as serving. A datagram had only a lease and one queue that died with its term. That gave six bugs, 10701 to 10706.

## Where they wait

These were judged by reading. Only the last was built.

| Option | Verdict |
|---|---|
| A stream in the checkpoint, like a gateway's | It would survive a failover too. But a feed's bytes would cross the standby's link and reach two disks, a dead receiver would pin 64 MiB on each replica, and 0.6.0 would take the stream for a silent gateway |
| Send the backlog to the successor at a switchover | Up to 64 MiB cross a link during the pause, and 0.6.0 cannot take them |
| A switchover pauses the guest until they have left | 20 MB on a link of 20 Mbit/s would be a pause of 8 s |
| **A queue for each destination, which belongs to the host's copy** | Chosen |

What waits goes on in the next term if no other primary has come between, which the term's number shows. The epochs that had ended before a crash are inherited, so their datagrams are too. An heir shares its predecessor's queues.
`ccr switchover` first lets a backlog drain while the guest serves, for as long as it shrinks. A first version waited until it was young, and so for its whole limit of 40 s under a feed that outran its host. With the guest paused, the primary then yields once its queues and its sockets are empty, or after 2 s. A destination that has taken nothing for 250 ms is not waited for.

When 64 MiB wait, the longest queue loses its oldest. To drop the newest, as before, would let a dead receiver cost the others every datagram.

## Other guarantees that they lacked

- A workload could go to rest with a backlog. Its lease then lapsed, and the backlog moved only at each round.
- Each cause of a drop was noted once in a copy's life, and only sixteen causes. Now each has a count, at most once a minute.
- What `ccr_on_load`, `ccr_on_load_roots` or a program that starts from a backup published was dropped.

## What is left

- A failover drops what the old primary had yet to send. If that host has died, no event tells of it.
- A halt drops it too, with an event ([bug 13903](bugs/bug-13903-halt-strands-released-datagrams.md)). A hand-over waits for it ([bug 13902](bugs/bug-13902-handed-over-site-still-publishes.md)).
- A host that stalls between its last look at the lease and the system call sends one datagram late, and so may the kernel's queues. A network can do the same, so receivers need numbers in any case. A filter on the device could close the first, but a host that only publishes has no right to load one.
