# Telling a silent host from a late thread

## The problem

A standby gave every silence 200 ms ([failure-detection](failure-detection.md)), so a frozen primary paused clients for 230 to 270 ms. The aim was 150, and then 100.
A false failover is the dearer mistake, and most long silences are a copy's thread that is late on a sound host.

## Options

| Option | Verdict |
|---|---|
| A shorter limit for every silence | It would count each late thread as a death. |
| Faster heartbeats | At 8 and 11 ms they triple the cost of an idle workload, and the limit is set by stalls, not by the heartbeat. |
| Knock at the host, and act after 65 ms if that is silent too | A stall of the whole machine for 100 ms must change no role. `Patience.OneStallIsNotTakenForAQueue` failed on 6 seeds of 10. |
| The same after 105 ms, plus the longest recent gap | Chosen. So a pause of 100 ms is out of reach. |

## What ships

The standby knocks by UDP, and the primary's host answers from the thread that echoes pulses. While it answers, the primary keeps its 200 ms.
If it does not, and the far witness hears nothing either, 105 ms are enough. The longest recent gap between heartbeats is added, and fades by 10 ms a second.
So a machine that has begun to stall earns the old patience back.

Knocks count only if they got through before the silence. A firewall, or a host on 0.4.0, therefore means 200 ms. Only a workload that has released something in the last 3 s is tested, so an idle one costs nothing.

A standby that lags now serves as the far witness's second opinion. That failover begins after 200 ms, not 750.

## Results

`bench/rack --guests 4 --fault freeze --tries 3`, on one 32-core machine, three runs each:

| Version | First faults, ms | Later faults, ms |
|---|---|---|
| Before | 228 to 234 | 237 to 269 |
| With knocks | 137 to 144 | 148 to 233 |
| With those, and the changes for a kill | 134 to 148 | 161 to 195 |

The takeover begins after 108 to 129 ms. Later faults are slower for [the same reasons as after a kill](failover-timeline.md#why-later-faults-are-slower).

With one workload and 16 MiB, `bench/faults` gave these longest waits, in one run each on four cores of a busy machine:

| Fault | ms |
|---|---|
| None | 6.5 |
| The primary is killed | 30 |
| The primary freezes | 133 |
| One gateway freezes, at the other | 6.4 |
| etcd's leader freezes | 6.9 |

## Needless failovers

On a virtual machine that lost CPU time to its host, three of 36 runs without faults had a needless failover, all with twenty guests. 0.4.0 had none in 18.
No logs were kept. But stopping the primary's host for 150 ms, as a hypervisor stops a core, gives the same picture: 0.4.0 keeps its roles, and this design logs `primary host3 was silent for 122 ms`.
Until it ends, such a stop cannot be told from a death. So the only cure is to know beforehand which machines have them.

| Sign | Verdict |
|---|---|
| A heartbeat from another primary of that host | Kept. It was the first mend, but each of the rack's hosts has one primary, so it did nothing there. |
| More weight on recent gaps | Not built. Three failovers among 720 primaries are too rare for one primary's past to announce them. |
| **The machine's stolen time** | All three runs had 4% or more. A machine whose median was 0.1% stopped none of four cores for over 19 ms in half an hour. |

So a host reads `/proc/stat` each second, and says in its answers whether it has been losing over 2%. It then has the full 200 ms, as with 0.4.0, for up to 50 s after that ends.
With a forged `/proc/stat` that showed 6%, the stop of 150 ms changed no role.
Later a machine really lost 38% of its time during 40 s of twenty guests' bursts. Copies logged 79 stalls of over 100 ms, and none failed over or stepped aside.
A hypervisor that reports no stolen time, or a first stop that comes unannounced, still causes a failover. That costs about the pause that the stop would have, and [few pages](old-images.md#where-the-standby-goes).

## The price

A queue that grows at a stroke looks like a dead host (bug 45). For a busy primary, about 110 ms of it are now enough, where 200 were needed.
