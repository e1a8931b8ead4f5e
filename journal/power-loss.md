# Power that goes host by host

## The problem

On 444 machines a power cut took seconds to reach them all ([scale](scale.md)). 21 of 400 workloads saw their witness go first,
dropped it after 500 ms, went on replying, and then lost the primary's and the standby's memory. Every disk survived, and
released replies were gone. A pause under a second when a witness dies, and a disk behind every reply, cannot both hold if the only
disk is the witness's. `tests/system/test_power.py` shows it on three hosts: before this change the workloads never came back.

## Options

| Option | Costs while protected | Why not |
|---|---|---|
| Hold replies until a new witness is filled | Nothing | The pause is a resync: about 10 s for 16 GiB, and for ever with no spare host |
| Two witnesses | A third stream, and the slower of two syncs on every reply | Power takes both in turn, and the gap is back |
| A standing witness on the primary's host | A second log and merge for each workload, and the slower of two syncs | Pays on every epoch for a rare event |
| A log on the standby while no witness is recorded | Nothing | A standby has dropped the entries that it applied, and 20 workloads would sync to the one disk at once |
| **A log on the primary while no witness is recorded** | Nothing | Chosen. The primary still has every entry that the witness lacks, and the swap is its own. |

None of the others was built: each fails a requirement by construction.

## The bridge

It is a witness's store with an empty image that never merges, so there is no second format, writer or recovery. It opens after 250 ms
of a witness's silence, half the time to the drop, so a slow disk on the primary does not add its 500 ms to the witness's.
A witness whose process is gone is dropped at once again. The 250 ms of grace that it had only narrowed the gap.

## Coming back: hand back, then restore

The first plan was for the bridge's host to fetch the lapsed witness's image and replay the bridge on top. The result is a primary
with no recorded replica, whose state is on no single disk. It needs memory on that one host, and a second path into an image.

Instead the bridge sends its entries to the lapsed witness, with the messages that a primary uses, and records that witness again.
Then the workload is in a state that was already handled: a recorded witness and no primary. Placement, fencing and the checks
for a rolled-back disk are the restore's own. The bridge is never written again, so a second power loss only starts it over.
The price is one more swap, and a wait for the standby before each of the two steps.

At first the bridge took a term and then sent its entries. The simulator showed it deposing a new primary that it could not hear, and then
finding the lapsed witness's disk still full or stalled, which left no usable copy in the record. No primary uses that witness, so the entries need
no term of their own. The swap now comes last, when the witness has proved its disk by storing them.

## A primary that cannot have a bridge

A new workload has no witness to go on from, and a standby that takes over from a bridged primary has only the other host's bridge.
Chains of bridges would cover the second case, with a record and a recovery that grow without bound. Both hold output anyway, so they recruit
the witness first. Recording a standby first and holding output until the witness is filled does not work: the log fills, that stops
the guest, and a resync needs the guest to run.

If no other host takes a witness, the primary's own host does, whatever its roles. The same bounds a bridge, after 30 s or 64 MiB, and
ends the dependence on a lapsed disk that may never return. That witness is placed without etcd. Otherwise an outage of etcd could fail
both attempts at a witness, end in time for the standby's, and leave replies on memory alone with every disk well.

It is not made while no standby can be had, since it would release nothing. Nor does it end a bridge that this primary inherited: those two disks on other
hosts stay in the record until a standby joins, and a handback before then replaces that witness.

## Two older bugs

The new faults moved every seed of the simulator, and two of them met bugs that have nothing to do with bridges.

- A standby read the record in the last moment before it went deaf to etcd, took that as proof that it could hear, and won a swap
  that it never learnt of. The read must now be from 150 ms into the primary's silence.
- A witness lost power and was back within 100 ms, while the primary's log was full and so had nothing to send. The witness answered
  heartbeats for ever without being asked to reconcile. Such an answer now reopens its log.

## What is left

With the witness lost and the primary's disk full or stalled, no disk is at hand. The choice is between a pause without end and
replies that two memories hold. The bridge leaves the record, replies go on, and `ccr status` says so.

Seeds 0 to 249,999 (`ccr-sim --seeds 0:250000`) include 22,558 that cut the power in turns, and each of those came back unaided with nothing lost.

A witness whose disk had filled stayed broken until its host restarted, because a store's error is final. With a bridge that witness is half of
the last copy. It now starts again from its files once there is room, by the path that a restart takes, so there is no second recovery to get right.
