# Publishing datagrams

Market data is UDP, often multicast, and a guest had none.

## Who sends

| Option | Verdict |
|---|---|
| A gateway, as for dials | Each gateway would have to be the only one that sends, and a workload with an address has none |
| The primary, with the datagrams in its entries | A successor could repeat what may not have left. But every datagram would cross the shared link and two disks, for a transport that may drop it anyway |
| **The primary, from its own memory, on release** | Chosen. It costs the link nothing. A failover drops those of the epochs that were acknowledged and not yet released |

They go after the step's replies, 32 at a time, so that a burst of trades delays no acknowledgement for long. A socket with no room is tried again, in order, while the lease lasts.

## Who checks the destination

Only the host. If the guest had the list and failed a `sendto`, a restored copy with no `--publish` might crash on that, where UDP on Linux just goes nowhere. So every send succeeds, and an event names what is dropped.
A destination is an address and no name, since the loop cannot wait for a resolver, and a feed that began late would have a gap.

A datagram is `kData` on a connection of slot 0, and no new kind of event. A host of 0.5.0 stops reading a chunk at a kind that it does not know, which would lose the replies behind it. It drops data for an unknown connection.
Such a host cannot read a spec with `--publish`, so it takes no copy of one.

## The matcher

`--publish-trades` is off, since each trade costs the primary's thread a `sendto`. When off, a trade tests one flag. Its header lies apart from those whose text names the heap's layout, so the flag alone does not make an upgrade convert the heap.
