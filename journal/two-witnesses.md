# Two witnesses

## The problem

In 0.4.0 one disk held the image. A power cut and the loss of that disk ended the workload ([bug 284](bugs/bug-284-power-cut-and-one-disk.md)), and a rollback of it could be noticed only by asking others what they remembered ([bug 8](bugs/bug-008-rolled-back-disk.md)).

When the witness failed, the primary opened a bridge: a log that went on where the witness's ended. The standby kept a mirror of that, and a lapsed witness with a full disk got an heir.
Each of these came with rules for the record, for `recover` and for deletion, and bugs 214, 249, 258, 260, 269 and 270 were all in those rules.

## Options

| Option | Outlives a power cut and one disk | When the witness fails | Price |
|---|---|---|---|
| One witness, a bridge and a mirror | No | A pause of 500 ms | Four kinds of copy on disk |
| One witness, and nothing else | No | Replies wait for a whole image | It is what a record without notaries has now |
| A second witness on a fourth host | Yes | 500 ms | Half as much again on each primary's link, and four hosts |
| A second one on the standby's host | Yes | 500 ms | Twice the traffic on the rack's shared link, unless the standby feeds it, and twenty logs on one disk |
| **A second one on the primary's host** | Yes | 500 ms | No link, and one log a disk. It dies with the primary, so every failover must step it aside |

Only the first, second and last were built. The third and fourth are what the search falls back on when the primary's disk will not do.

## The rules

- **Output satisfies every record that may be the last:** the sealed one, and each swap that is not settled.
- **A witness counts in one boot.** After a restart its files may have gone back. The primary believes a new boot only once it holds all that the old one acknowledged, and releases nothing until a swap names it.
- **With one witness in sync, each reply waits for a note** on a quorum of notaries, of every such record's list. A restore from that disk must reach the notes.
- **Each swap that changes a replica or a notary carries a floor,** which stands in for the notes that were never made, or are on notaries that leave.

## Choices within that

**The floor is as high as it can be.** The least that is safe is what was released or noted. But it is the last epoch that the whole new set holds, and an epoch under the floor needs no note.
So the swap that leaves one disk releases what was waiting, with no further round trip.

**Notes are pipelined, two to a notary.** With one, a reply waits for the note under way and then its own. With no limit, a dead notary's queue grows with every epoch. Each note covers all before it, so two are enough to keep a disk busy.
`Noting.NotesOverlapTheirRoundTrips` sees more than one note a round trip, and fails with a limit of one.

**The dead host's witness steps aside within the old lease.** A replica used to say nothing to a new primary until the old lease had run out, so the second swap could only begin after that.
Now it confirms storage at once, with no stamp, which grants no lease. After a silence the witness on the silent host is late from the start, in place of 500 ms later.

From the fault to the first release, in the simulator, over 200 seeds. Its syncs take up to 2 ms.

| Fault | 0.4.0: mean, worst | Two witnesses: mean, worst |
|---|---|---|
| The primary's host is killed | 60.3, 67.9 ms | 59.8, 70.1 ms |
| It falls silent | 199.7, 208.8 ms | 204.4, 213.8 ms |

**Two recruits may join in one swap.** With no disk and no standby, 0.4.0 placed a standby only to learn that one could be had, threw it away, and recorded a witness on its own host in place of both failed replicas.
For a moment one host then had every recorded copy. Now a filled recruit waits until the set would let output flow, and the failed replicas stay recorded until then. That removed three special cases.

**A stand-in on the standby's disk waits 3 s.** If the witnesses' daemon restarts, twenty images would otherwise cross the shared link for nothing. It first waited 30 s, in which
a power cut and one disk could lose replies while another disk stood idle.
It starts after 125 ms if the only disk stops storing. Waiting the usual 500 ms made that pause 1.19 s on real hosts, where the mirror had kept it under a second. One run with the early start paused for 555 ms. With a large image it is still a whole resync long: that is the one case in which the mirror was quicker.

**The witnesses have one vote between them in `ccr verify`.** The last one filled may be a copy of a primary that had already changed. So if either sides with the standby against the primary, the choice stays the operator's.

## Wrong guesses

- **That an upgrade needs no care.** A frozen primary still closes empty epochs, for a replica that joins. A note of one would make the heirs look rolled back, and halt the workload. The first fix reset the floor at each upgrade, and the observer rightly refused a floor that falls. Now nothing past the checkpoint counts as acknowledged.
- **That a witness is a witness.** One in the primary's process always answers, so "every replica is silent" was never true again. And if it were told that its primary is stuck, it would depose a primary that only waits for hosts.
- **That a primary which gives way is out of the way.** One that was 80 ms from the others left its witness in sync. That answered, so it was not late, but never within the lease: 4 of 10 seeds of `Distance.SoDoesOneThatHasLostItsStandby` served nobody. It now has 500 ms to answer in time.
- **That a replica which is given up needs no heartbeats.** After a restore, the other witness may be a few entries behind, and is filled afresh. While the primary waited for a gateway, that witness heard nothing, and invited another restore, for ever.
- **That the second witness had made the rack's shares uneven.** 41 of 400 runs of two scenarios failed, against none for 0.4.0. But as many failed with one witness. Bisecting showed that the simulator passed heartbeats off as local, which earned them unlimited credit.

## After a restore

A witness that was a few entries behind the source used to get a whole image, since the new primary's log began at the source's end. Once restores carried the source's log, keeping its last 8 MiB was enough.
