# Restores and backups at the disk's rate

At 14 GiB a power cut took 22 to 40 s, a backup 163 s, and `create --from` 49 s. [Longer logs](merge-cost.md) would have made the first two worse.

## Restores

The witness sorted its log through scratch files, and decoded, patched and encoded each block, which the new primary decoded again. But the new primary has the whole image in memory, so it needs no sort.

| Option | Why not |
|---|---|
| More threads for the witness's replay | The encoding and the second decoding stay, and a full disk still needs a slow path |
| Send the log, and apply it as a standby does | One thread: 10 s or more for 4.5 GB |
| Each thread decodes every entry, and applies its own pages | The decoding is then not shared |
| **Decode groups of entries side by side, and then apply by huge page** | Chosen |

Only the last was built. Threads meet twice for each 24 MiB of log, which keeps the order without a scheduler.

A page that fails its check now does so on the new primary, which proves nothing against the witness's files. So the restore after a failed one is replayed by the witness, as before. Hosts of 0.4.0 need that path anyway.

`ccr-replay-bench` read a matcher of 1.4 GiB, with an image of 133 MiB and a log of 446 MiB, on four busy cores:

| | CPU, s | Read, MiB | Written |
|---|---|---|---|
| The new restore, whole | 3.8 | 607 | 0 |
| The witness's replay and encoding, as a backup makes them | 8.8 | 854 | 189 |

The old restore was the second row, and then the primary's decoding of every block.

## Replays

`verify` and `backup` still replay on the witness. With 2,048 stripes, a long log leaves pieces of 2 KB in the scratch files, and 4.5 GB would have needed 700,000 reads. A thread now builds a band of neighbouring stripes, whose pieces lie together.
A reader in a hurry also reads four segments at once, and a dense log is no longer sorted. These were not timed one by one.

## Backups

A backup read 128 MiB a second, and encoded on one thread. A larger fixed rate would swamp a slow disk. So it makes one request of 128 KiB at a time, as fast as the disk answers, and an append never waits behind more than that.

A backup of the stored blocks and the log would need no CPU. But it would be four times as large, would hold old replies, and 0.4.0 could not read it.

`create --from` decoded each block and encoded it again, to send it as a restore did. It now sends the file's bytes.

## Where `create --from` spends its time

At 14 GiB, with a file of 1.57 GB, it took 23 s on 32 quiet cores. Half of that was the two witnesses' fills, which wrote 0.33 GB/s to a disk that takes 1.5 or more.
Each block lengthened the image file, and ext4 lets one such direct write run at a time, so sixteen lanes queued for one lock. The file now grows by up to 16 MiB ahead, and four blocks are written at once. Every fill of a witness gains by that, an upgrade's too.

| Seconds, one run each | Primary's image | Each witness | Standby | In all | A neighbour's p99 in the median second, ms |
|---|---|---|---|---|---|
| Before, with no neighbour, on a machine in light use | 2.7 | 4.7 | 6.1 | 19.3 | |
| After, quiet, on memory that the hypervisor must find first | 5.2 | 2.6 | 8.1 | 18.5 | 7 |
| **Again** | 2.5 | 2.5 | 3.2 | 10.6 | 5 |
| Two writes at once | 2.6 | 2.7 | 3.4 | 11.5 | 5 |
| 8 threads in place of 16 | 2.5 | 4.0 | 4.0 | 14.6 | 4 |
| 5 threads | 2.9 | 6.5 | 5.3 | 21.1 | 2.6 |

The disk's limit is about 2 s: the file is read once and written twice. But two images of 14 GiB must also get their pages, which no number of threads took below 2.5 s each. A witness's fill is now bound by its 32 core-seconds of encoding.

The neighbour's p99 is 1.44 ms when nothing happens. No setting kept it within twice that, and a few seconds of the standby's fill had 10 to 40 ms in each. All five hosts share one machine's cores, memory and disk here; [it is the disk's path](fill-cost.md#a-neighbour-of-create---from-and-backup).

Not built: giving the witnesses the file's own blocks. It would save the encoding, and so 2.5 s of 10.6. But the blocks must wait somewhere until a record has placed the witnesses, and an archive's log changes nearly all of them.

## Faults in the middle

These were aimed by one who had written none of it. `tests/system/soak --dense` gives three hosts the default log limit, and disks that lose unsynced writes.
The chain guest replaces 64 pages at each tick, in order, at random or both, and sometimes frees memory, beside a matcher. Every reply is checked.
After each fault the copies are compared, all hosts lose power, and the guest that is restored audits its pages against their checksums.

| Moment | Fault | Runs |
|---|---|--:|
| Up to 5 s after a merge's thread starts | That host is killed, loses power, or its disk fills | 5 |
| | All lose power, in half of the draws on a full disk | 6 |
| | The primary is killed, frozen or cut off | 3 |
| | `ccr verify` | 7 |
| Up to 0.3 s into a restore | One to three hosts are killed, lose power, or their disks fill | 5 |
| Up to 0.3 s into a standby's fill | The same, for one host | 6 |

Nothing was lost, no reply was wrong, and no host crashed. Eight of the runs had merges that [skip dense segments](dense-guests.md#merges-that-read-nothing), and none had renewals.
The matcher's log never grew long enough for a default merge, and images of 32 MiB make fills so short that some faults will have come after them.

Reading found nothing either, in: a hold taken while a merge is planned, pages replaced only by entries that are later cut, a merge that ends before an earlier one's exact index, a restart that forgets what was replaced, and a lane relieved with a block unconfirmed.

## The figures of 0.5.0 at full size

`bench/full-size` gives one matcher 16 GiB, fills 14, and sends it 25,000 requests a second. These are seconds, from one to three runs with the whole cluster on one virtual machine of 32 cores.
Its disk writes 1.5 to 2.1 GB/s for about 13 GB, and then 0.45. It reads 1.9 to 3.2. The link is loopback, at 6 to 7 GB/s.

| | 14 GiB | 1.4 GiB | 0.4.0, 1.4 GiB |
|---|---|---|---|
| Clients' pause: `upgrade` to changed code | 0.08 to 0.18 | 0.05 | 2.9 |
| The same, to a changed layout | 19.5, of which the guest's own save and load take 17.7 | 2.0 | 2.9 |
| The same: `resize` | 0.11 to 0.13 | 0.06 | 1.6 |
| Until `protected`: after the standby's death | 2.3 | 0.54 | 1.2 |
| After a `switchover` | 0.5 | 0.38 | 1.3 |
| After `ccr host --take-over`, or 0.4.0's restart | 0.8 to 0.95 | 0.69 | 1.1 |
| A power cut, from the hosts' start to the first reply | 5.3 to 6.0 | 2.4 | 5.1 |
| `verify` | 5.7 | 1.2 | 0.47 |
| `backup` | 10.6 to 12.5 | 2.0 | 7.5 |
| `create --from` | 10.6, or 18.5 on memory that the hypervisor must find first | 3.3 | 2.3, with one witness |

A power cut, `verify` and `backup` also take longer with a longer log. At 14 GiB the p99 was 1.9 times the usual in `verify`, and 1.7 to 3.3 times in `backup`. They read at low priority, so expect minutes on a busy host. In `create --from`, that of a neighbour on the same disk rose from 1.4 ms to about 5, and at 14 GiB to 40 in the worst seconds. With all files on tmpfs, at 2 GiB, neither `backup` nor `create --from` raised it by more than half.

That machine holds three such guests on one standby. Their p99 in a burst was 8.8 ms. A primary's death paused its clients for 0.05 s, and all were protected after 4.4 s. After the standby's death that took 9.3 s.
