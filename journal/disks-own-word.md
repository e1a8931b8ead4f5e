# A disk says what it is

## The problem

Which hosts share a disk or a rack came from entries in etcd, which each host wrote from one look as it started. Four bugs put both copies of a reply in one place under `protected`: an entry that had outlasted its process ([10601](bugs/bug-10601-moved-folder-counts-as-a-second-disk.md)), a rack that was not learnt with the disk ([13102](bugs/bug-13102-moved-witness-counts-for-its-old-rack.md)), a volume that moved later ([10606](bugs/bug-10606-disk-moved-online-counts-as-two.md)), and one device with two names ([10602](bugs/bug-10602-containers-hide-a-shared-disk.md)).

## Who tells whom

These were judged by reading. Only the last was built.

| Option | Verdict |
|---|---|
| Devices in each `Ack` | 0.6.0 closes a link on a longer one, and a standby hears no acknowledgements |
| A witness draws a new boot when its devices change | Each move would stop replies until a swap. The standby's log is a disk too |
| Publish each change in etcd, and read the entries more often | The bugs are those of a host without etcd. A large fleet cannot afford the reads |
| Ask each replica's host for its report every few seconds | A handshake, a thread and a test of etcd each time |
| **In the notary's `Presence`** | Chosen. A workload's own hosts are its first notaries, so those beats mostly flow already. The dialer asks for it in its hello, so 0.6.0 sees nothing new |

A word counts for more than an entry for 15 s, which outlasts any entry of a dead process. A host of 0.6.0 is believed by its entry only if that has the boot which has just answered, and is otherwise asked for its report.

What is left: a volume that moves while its host runs counts as its old disk for up to 3.5 s. A host of 0.6.0 never looks again.

## What a device is called

| Name | Verdict |
|---|---|
| Boot id and device number | Kept, for 0.6.0. Containers replace the boot id |
| The file system's UUID, or `f_fsid` | Machines that were made from one image all have the same, and would count as one disk. Two volumes on one disk differ |
| The disk's serial number | A hypervisor chooses it. The test machine's is `overlayblk` |
| A UUID only if the boot id is mounted over | A container and a host outside it would still differ |
| **The kernel's start in nanoseconds, and the device number** | Chosen as a second name. The coarse real-time and monotonic clocks differ by exactly that, for every process of a kernel, once a time namespace's offset is taken off |

The first guess was that a name should travel with the disk. But the question is only whether two hosts see the same device now, and what travels with a disk also travels with its copies.

Setting the clock changes the second name, and two hosts see that up to 2 s apart. So each gives its last two.
