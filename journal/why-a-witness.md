# Why there is a witness

## The problem

Two promises collide at a failover. A client may never see a reply that one more fault could lose, and a
primary's death may cost under a second. With a primary and a standby alone, the promoted standby is the only
copy until a new standby has been filled. For 16 GiB that takes seconds: the raw bytes alone need 5.5 s of a
25 Gbit/s link, and a rack whose primaries fail together shares that link.

## The options

These were weighed by reasoning and arithmetic. Only the last was built.

| Option | Why not |
|---|---|
| Reply at once, unprotected, as a Remus pair does after a failover | A second fault loses replies that clients hold. So does a power loss at any time, since both copies are in memory. |
| Hold replies until a new standby is full | The pause is the length of a resync. |
| Two standbys in memory | Another 320 GiB host for each rack, and still nothing survives a power loss. |
| A third party that only votes | It decides who is primary, which etcd does already, and backs no reply. |
| Log the input, and replay it | Guests need not be deterministic, so a replay may contradict replies already sent. |
| The same epochs on the disk of another primary's host | Chosen. |

A witness needs no new machine, no memory for the image and none of the standby's link. A promoted standby may
reply at once, because the witness holds every epoch that was released. The same copy restores a workload when
primary and standby die together, or when every machine loses power. As a third host it can also tell a dead
primary from a cut link.

## What it costs

Every reply waits for a durable append, which is the largest part of the reply time. With a disk to itself, a
store's append has a median of 0.24 ms and a p99 of 0.53 ms on a virtio disk. Twenty on one disk, which is a
one-machine benchmark and not a rack, wait several times as long. [witness-disk.md](witness-disk.md) has those
figures, and the designs that were tried.

Acknowledging from the witness's memory would remove that wait, and would make the power-loss promise false.
There is no such mode.
