# No reply without a disk

## The problem

Version 0.3.2 chose replies over durability once the witness was lost and the primary's disk was full or stalled
([power](power-loss.md)). A client was told 768, every host stopped, and 176 survived. A bridge past its bound, a successor with a bad disk and a first start on one
ended the same way. The simulator excused any primary whose disk had ever failed, so it could not object.

## Options

| Option | Pause | Why not |
|---|---|---|
| Hold until a host with the witness role has a copy | Without end on three hosts | The standby's disk is idle meanwhile |
| A bridge on the standby's disk | A round trip and a sync, at any size | New messages, which a 0.3.2 standby would refuse. It needs a lapsed witness, so a first start and a successor still need the last option |
| Switch over, and let the standby bridge | A resync | The new primary has no replica on another host, so it waits too |
| **A whole witness on any disk** | A resync | Chosen. The record already allows a witness beside the standby, and moves it later |

The last was built first. It changes no message and no format. The second came later, as [the mirror](#the-mirror).

## How it holds

A swap that would leave the record with no disk is not made. The failed witness or bridge then stays awaited, and that alone holds output.
Both still have all that was released, so a power cut while holding loses nothing.

Dropping them and recording a standby meanwhile is wrong: a recruit applies entries that are not released, and a restore from the old disk
would take that for a rollback. So with no standby either, a witness on the primary's own host comes first, as for a new workload.

A resync needs room in the log, and held output fills it. The primary drops entries that the standby has, and pauses the guest, since the
standby must keep all that is unreleased. A paused guest still closes the epochs that a resync asks for.

A stall no longer ends a bridge, or a hiccup of 600 ms would cost a resync. That let the search begin after 250 ms of a stall, where it was 500 ms.
It also overtakes a placement under way, which may wait 10 s for the frozen disk that began it all.

A bridge is only half a copy. If the witness says that its files are damaged or too old, the bridge counts as failed from the start.

## What the simulator found

The observer now requires a recorded disk with every released epoch, at each release and each swap, with no excuse. Service is required
if either of two hosts has a disk, where it took both. That found an older fault in 7 of 8,000 seeds. The only other host had a stalled disk, and
was shunned after each failed witness, which was just the standby's turn. A turn with hosts shunned no longer counts.

Five of 60,000 seeds met a limit that stays. The disks of the primary and the standby are bad, the witness is lost, and the primary alone is cut from the only
disk that works. Output is held until one of those heals. A takeover would help, but the primary cannot tell this from a cluster with no disk at all,
where it would only give up a copy. So the simulator does not ask for service there.

## Figures

The longest wait, for a matcher of 32 MiB on loop devices (`tests/system/test_power.py`, one run each, on 32 shared cores):

| Load average | The bridge's disk fills | It freezes |
|---|---|---|
| About 23 | 978 ms | 831 ms |
| About 40 | 1,935 ms | 1,242 ms |

The resync began within 100 ms of the bridge's failure and took the rest, so the pause grows with the guest.

## The mirror

Those figures miss the promised second, so the standby now writes a second bridge from the start.

The first guess was that the standby has every entry that the lapsed witness lacks. It does only at the moment of the loss. Once the bridge
backs replies, both it and the primary drop what is released, and only the failed disk has the start of the log.

| Option | Why not |
|---|---|
| A second bridge that goes on from the failed one | A restore needs three disks, one of them known to be bad. 0.3.2 would drop the third member from the record |
| Keep the bridge's entries in memory, and send them at the failure | The pause and the memory grow with the bridge, up to 2 GiB more than the guest |
| A copy of its own on the standby's host | Each entry crosses that link twice, and its admission races with the first release |
| **The standby writes what it gets anyway** | Chosen. Two small messages, and no change to the record or the files |

Replies wait for the mirror whenever it is sound, as they did for the witness. That bounds its lag, so naming it costs one swap.
The price is a second disk's writes while bridged, and a pause of 250 ms if that disk stalls.

Nothing waits for a mirror that has stalled or is still being made, so the log moves on. A bridge therefore queues up to 16 MiB during a stall, or any hiccup would end it.

A standby hands its mirror back when it takes over or follows another primary, so a mirror is never cut. One whose host restarted would have stayed until
the next term. It now goes once its writer has left the record.

On two cores, at a load average of about 65 and one run each, the longest wait was 294 ms when the bridge's disk filled and 312 ms when it froze. An earlier run on all
cores, two tests at a time, had 707 and 559 ms. No large guest was timed. In the simulator's scenarios a resync takes up to an hour, and the pause stays under 700 ms.

Of 100,000 seeds none broke a rule of safety, and five found no service. In two, three hosts with stalled disks kept taking turns at a resync, since each
was shunned for only 10 s. That is now 60 s. The other three met the limit above, in forms that the simulator does not excuse: the primary is cut from the only disk that works.

Those are seeds 38,070, 40,541 and 123,579 of 27cefff. Giving way was tried, with no new constant: a primary that had found no disk for `kStuckAfter` called itself stuck.
Seed 123,579 then passed, but three `AnyDisk` scenarios failed in all 22 runs. Where no disk has room it fails over for nothing, and leaves one recorded copy in memory where there were two.
To give way only when it helps, the standby would have to search for a disk and report it, which is a new rule and a new message. So the limit and the simulator's exemption stay.

Still open: a standby that joins after the loss keeps no mirror.

The mutation `release-with-no-replica` had stopped changing anything, since a primary with no replica has no recorded disk either. It now releases with a witness on the primary's own host alone.
