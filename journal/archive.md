# The archive

All of a workload's copies are in one building, and a backup loses all that came after it. Entries already hold every change and every reply. So a base image and the released log give a second site, any past moment, and a trail, for any guest.

Unless a row has figures, it was weighed by reasoning alone, and only the chosen one was built.

## Whom it follows

| Source | Against it |
|---|---|
| The primary, as one more replica | The primary's loop sends everything again, and keeps in memory what a slow store lacks. Every rule about replicas would need an exception |
| The standby | It keeps no log, and twenty workloads share its link |
| A witness's memory, with its disk only for catching up | Two paths, of which the second would run only in outages |
| **A witness's disk** | Reads on the disk whose sync is in every reply, about as many bytes as it writes |

The archiver pulls, four times a second. So a host keeps nothing for it but a cursor, and the archiver nothing but one batch.

## What is released

A witness's batches carry the release mark, and the archiver reads up to the last durable one. The mark in memory is 100 ms fresher for an idle workload. But on a laggard it can be ahead of a cut that is not yet on disk, and the reader would take the dropped entries for the released ones.

No witness hears of the last release before a halt. So the halting swap raises the record's floor over it, and the archiver reads up to there.
Reading to the log's end would be wrong, since a recovery may drop what only that witness has.

A witness that is being filled, or an upgrade's, marks entries at once. So only one that a sealed record has named as in sync is believed.

## Times and addresses

Entries had neither. Input is not in the log at all.

| The time is that at which | Against it |
|---|---|
| The archiver reads the entry | Wrong by the length of any outage |
| A witness hears of the release | Up to 35 ms after the client has the reply, so `--until` a client's own clock would miss it. Lost in a restart, unless the log's format changes |
| A witness gets the entry | Seconds late on a laggard, and each witness has its own |
| **The primary makes the entry** | 10 bytes and a reading of the clock for each entry, with or without an archive |

That time lies between a request and its reply, so a restore to the moment at which a client had reply N has exactly N. The tests rely on that.

The same annotation has the open events, with their addresses. They could have been dug out of the deltas to the guest's table of peers, but only by keeping that part of the image. For connections that are older than the log, each base lists those that the guest has open.

## One sequence of objects

Objects are numbered, each is created only if it is absent, and each has the digest of the one before. The last one says all that a writer needs. That one mechanism gives the rest:

- A restart reads the last object, and goes on. So does the loser of two archivers, and one whose write timed out.
- A claim is the next object. It shuts out the old site's next write and any rival's claim in the same step.
- A missing, cut, altered, moved or foreign object breaks a checksum or the chain. Only the loss of the very end cannot show, so an empty object follows a second of quiet.

| Other design | Against it |
|---|---|
| A lease for the writer | A clock decides safety, and a restart waits for it |
| A `HEAD` object that is replaced with `If-Match` | Twice the requests, and a folder has no such write |
| A claim in an object of its own | The old site can add entries after the new one has read the end |
| Names with the time or the index in them | Two writers would not collide. A binary search over the numbers takes about 12 reads |
| Several writes in flight | A crash leaves holes, which look like damage |

So the log takes one write at a time, and [more than 8 MiB](#dense-guests) go beside it.

S3's guide gives 412 for a name that exists, and 409 for a write that met another, to be repeated. A server that ignores the header would break all this in silence, so a writer first creates one object twice.
Listings must be in order, which those of directory buckets are not, and ccr checks that. libcurl 7.88 neither sorts a query nor adds the payload's hash before it signs, so ccr does. A base is many objects and no multipart upload, so a killed archiver leaves nothing that a listing does not show.

## Dense guests

At first each object was read, compressed and uploaded before the next, so a guest that made more log than one connection carried got gaps.

| Option | Against it |
|---|---|
| Several numbered objects in flight | Holes, as above, and a claim could land among them |
| S3's multipart upload | Two more round trips, nothing for a folder, and the whole object in memory at both ends |
| **Pieces under names of their own, and then the numbered object with their digests** | One more round trip. A killed archiver's pieces stay until `--keep` passes them |

The next piece is read while six are compressed and uploaded. Only four workloads do so at once, which bounds the memory.
Each read used to tell the witness that it could drop all before it. That now waits for the numbered object, or a failed upload would have made a gap.

## Bases

| A base is | Against it |
|---|---|
| Made by the archiver from its own base and log | It needs the image's size in memory or on disk, and downloads all that it uploaded |
| A backup | The witness replays its log: [8.8 s of CPU](restore-speed.md) for 1.4 GiB, and scratch files |
| **The witness's image as its last merge left it** | It exists only as often as the witness merges |

The entries after that image are in the archive already, so it costs one read. One is taken once the log since the last is four times a base's size, when a witness has [usually merged](merge-cost.md). At three, two witnesses that merge in turn would double the bases.
A quiet workload merges too seldom for that. It gets a backup as its base after 20,000 objects, or once `--keep` has passed.

The log and the bases are shipped apart, so the log never waits for a base. A new run starts where the witness's log does, which makes a gap as short as it can be.

## Keeping the log

A merge takes all that is released, so even an archiver that is 250 ms behind would get a gap at each.

| Option | Against it |
|---|---|
| A hold, as a backup takes | A store that is away would throttle the guest |
| Keep merged segments | Their cuts are forgotten, and a restart drops them |
| **A hold that lapses once a log limit of entries follows it** | It is in memory, so a witness that restarts may merge before the archiver is back |

## Upgrades

The new witnesses' log continues the old one, so the trail needs nothing. But the entries that turn the old image into the new one each end an epoch, and are no state that a guest ever had. They have no annotation, and so are no moments.
The new image counts from the next term, and needs a base of its own. Until that is stored, the lag grows.

The old witnesses may never hear that their last entry was released. The new ones' checkpoint has its checksum, which vouches for it.

At first they went 3 s after the swap as ever, so an upgrade while the store was away made a gap. Now a host keeps one that an archiver has read, until the primary's report says that each archive has reached the new era.
That reading is also the proof that a record named it, which a restarted archiver needs: a rehearsal's witness looks the same, and its log was never released. Two upgrades with no archiver running still make a gap.

## Forced recoveries and namesakes

To refuse after a forced recovery would stop the archive just when a site is in trouble. So a later generation begins a new run, and an earlier one is refused. A namesake is refused, since it may be alive in another cluster. A successor is let in by its claim.

## Handing over

`halted` would not do: `recover` clears it, and nothing would release the last epochs. A suspended guest has a primary that does, and that keeps its copies. So the record got one field that suspends the guest, and that nothing but `--take-back` clears.

A claim before the restore would stop the old site even if the archive then proved damaged. So it comes after the last byte has been checked and sent, and before the record. Entries that an old site has added meanwhile are sent after it.

### A claim that was never used

A `create` that failed or was killed after its claim left the workload halted at both sites, with no way on but force or a new URL.

| Option | Against it |
|---|---|
| The record first, suspended, and then the claim | A killed command leaves a workload that nobody has claimed for, and each loser of a race makes one |
| The rerun takes the claim's id | If the first is only slow, the clean-up of either deletes the other's workload |
| The claim is signed with the cluster's secret | Two sites may share a secret. Nor does that show that the claimant served nobody |
| **A note in etcd before the claim, which the record's creation erases** | It helps only in that cluster |

While the note stands, its workload has had no record. One transaction then leaves a tombstone, and the archive's next object undoes the claim. The tombstone is not signed, so it could destroy no copy even if this were wrong.
The first version had a failing command give back any unused claim. The two losers of a race then barred the winner.

## The lag

An archiver cannot report its own death. So the record lists the archives, the archiver tells the primary's host its lag, and that host counts on when it hears nothing. A key in etcd would have cost a write a second for each workload.
The first version reported the lag just after each write, and showed 6 ms. It now reports the one just before.

## What it costs replies

The aim was a p99 within a tenth of that without an archive. Twenty matchers had 28 quiet cores and witnesses on tmpfs, and the archiver and MinIO the other four. Runs of 8 s alternated.

| The worst server's p99, ms | With | Without |
|---|---|---|
| At first | 17.9, 17.2, 17.7 | (20.0), 13.8, 14.1 |
| The witness reads at low priority, into one buffer, and out of step with the others | (20.2), 20.5, 19.7 | 21.2, 15.4, 15.1 |

Those in brackets were protected for only 99.8% of the time. **So the aim is missed, by a quarter to a third,** and the three changes, which were not timed apart, show no gain.
We had blamed the witnesses' reading, but that is 3% of a core for each workload, and was a quarter page faults.

## What was aimed at it

Three runs each took 13 faults in random order under checked writes, with a log limit of 16 MiB: kills and freezes of the primary and a witness, a drain, a switchover, upgrades, resizes, a power cut, and kills of the archiver. One had two archivers.
Each trail equalled what the client got, and each of 72 restores to a random moment had exactly the count and the values of that moment.

18 hand-overs under load were killed at a random moment and run again, and so were their take-overs. Each successor had exactly the last count that its client got.
A hand-over also worked for a program with a `main` and files, and for a guest that its timer had halted. A matcher was restored from both sides of an upgrade in place.

### By somebody else

`tests/ops/archive_soak` was written later, by one who had written none of the above but the pieces and the unused claim. Two clusters take turns at one workload, with one archiver or two, a log limit of 24 MiB, and two clients that record every byte.
Each reply is a link of a chain that takes in the clock, so no state can pass for another. A fault kills or freezes a host, an archiver, MinIO or the running command, cuts a site's power, or fills disks, the store's among them.
Its power cuts kill processes, and lose no unsynced write. Faults come at random times, so no step is sure to have met each.

Thirteen runs, in a folder and in S3, with a callback guest, a dense one, and a threaded server with a `main` and a file, took 217 faults, of which 33 were full disks.

| During | Rounds |
|---|--:|
| Following, in three runs with `--keep` of a few seconds | 34 |
| A hand-over, and then its take-over | 30 |
| A hand-over, and then its take-back | 12 |
| A forced take-over, after the site was destroyed | 22 |
| A resize or its new base; a switchover | 23; 16 |
| A merge or a renewal, or the base after it | 16 |
| A backup, and then `create --from` it | 11 |
| No fault: a restore to a random moment; a namesake; a forced recovery | 27; 3; 8 |

A destroyed site lost its last 0.01 to 0.24 s of replies, and the dense guest's once 0.5 s. Ten more restores each met one object that was missing, cut, flipped or replaced.

Every trail was what its client had got, every restore had the chain of its moment, and no planned move lost a reply. A damaged object was named, or had not been needed.

What was wrong was found by reading: [a successor's gap that passed for whole](bugs/bug-410-successors-silent-gap.md), and an archive whose lag was no longer shown once a forced recovery had gone back to a record from before it.

## What it cost on 0.5.0

By `bench/archive`, on one virtual machine of 32 cores, of which the archiver and MinIO had four:

| Twenty matchers at 25,000 requests a second, with S3 40 ms away | Three runs of 8 s |
|---|---|
| The worst lag | 0.41 s |
| The worst p99, with the archive and without | 20 ms, and 15 to 21 |
| The archiver | 1.8 cores and 310 MiB |
| An hour of each matcher's log | 18.7 GB in 14,800 uploads |

Bases add up to a quarter to those bytes, and the checks download each byte once. Each workload also takes about 7,200 listings an hour. The table was measured without the checks, and the lag now shows about 0.2 s more. The archiver's memory is bounded: it took 89 MiB for one guest of 14 GiB, and 312 while 16 s behind.
From a local disk, that guest's base and the log of 4.6 million requests served again after 13 s, and were protected after 15.5.
A guest that writes 150 MB/s of noise lagged by 0.8 s. One that writes 300 outran its archive, which took 255 there, and so would get gaps.
