# Where a failover's time goes

## The problem

With notaries and a second witness, a killed primary paused clients for 70 to 92 ms, against 68 to 77 before
([cost-of-two-witnesses](cost-of-two-witnesses.md)). The aim was 40 ms, and then 20.

I logged each step of a takeover, on one 32-core machine, under `bench/rack --guests 4 --fault kill --tries 3`. Each run has three faults.
The rows below were run one after the other, with that logging on.

| Version | Pauses in three runs, ms |
|---|---|
| With [the fence](fencing.md#not-waiting-for-the-lease) alone | 62, 71, 66; 63, 62, 79; 73, 57, 73 |
| Also one swap, and the image freed last | 37, 76, 33; 45, 41, 50; 35, 38, 45 |

I expected the fence to give most of the gain. Alone it gave about 5 ms, because the lease had hidden two other waits. Those two were measured only together.

## What the lease had hidden

**The dying process kept its port.** The standby takes a refused dial as proof of death. But the kernel closes a process's files one by one,
and freed the image, at 17 ms a GiB, before it came to the listener. So the links closed, and a redial was still accepted for 16 to 30 ms.
The image now has a descriptor that is released after the sockets (`pin_past_sockets`).

**The second swap.** The first swap named the new primary, and a second, 15 to 25 ms later, set the dead host's witness aside.
A swap that drops a replica must carry a floor: an epoch that covers all that was released, and that the remaining replicas hold.
The standby's last whole epoch covers all that was released. So it asks the far witness what that has stored, waits up to 3 ms for it to reach that epoch, and then does both in one swap.
It acknowledges nothing more while that swap is unsettled, or the floor could fall behind.
That has a price in a double fault. If etcd has just died, and a firewall refuses the standby's dial to a live primary, output is held until etcd returns.

That is done only when the process is known to be gone. After a silence the home witness may be alive, and may be the only disk that a successor can reach (bug 34).

## What is left, after a kill

| Step | ms |
|---|---|
| The kernel tears down the host's address space, before it closes any socket | 9 to 11 |
| A redial is refused | about 4; the first redial has since lost its delay |
| The swap in etcd, and its seal | 5 to 7 |
| The witness stores the term and an entry, and the notaries a note | 7 to 9 |
| The backlog drains | 5 to 9 |

The redial was accepted for those 4 ms, and for 10 on a busy machine, because Linux closes the highest descriptors first and the listener had a low one. It now has a high one. That gain was not measured.
A second process that shared the host's address space would remove the first row. It was not built: it would show as a second daemon, and the OOM killer ends both.

20 ms would need the first row gone, and half of the syncs.

A new primary starts with epochs of 8 pages, and so makes 200 to 300 of one request each. That is most of the last row, and was left as it is.

## Why later faults are slower

The guess was a retry of 20 ms (`kRetryInterval`, `kLeastDialGap`). The trace shows none. By the second fault the standby's host also runs the primaries
that it took over before, and their fills. Syncs of etcd and the notaries then take two to three times as long, and the backlog drains more slowly.

## When the last disk fails

`test_the_last_disk_fails` took 0.14 or 0.5 s on a quiet machine, and up to 1.6 s on a busy one. It waited for two things.

- A stalled witness counted as failed only after 500 ms, though its stand-in was sought after 125 ms and was often filled long before. It now leaves as the stand-in joins. On a busy machine the pause fell from 543 to 406 ms.
- A fill that began while a disk still worked ran at low priority, and stayed there when replies came to wait for it. With six clusters on four cores that took 5 s.
  A thread cannot raise its priority again, so new lanes now relieve the old ones at both ends. That happens between two moves of the copy window, so it does not help an image of a few blocks.

With both, one run on a busy machine gave 228 ms for a full disk and 325 ms for a stalled one.
