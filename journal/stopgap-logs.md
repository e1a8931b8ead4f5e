# Two disks while a witness is missing

## The problem

A late witness [steps aside in 10 ms](quick-lagging.md), and replies then rested on one disk. A real power cut reaches hosts tens or hundreds of ms apart, so it and one dead disk lost replies
([bug 302](bugs/bug-302-slow-power-cut.md)). So it did in the seconds after every failover, since the home witness dies with the primary.

## Options

Only the last was built. The others fail on paper.

| Option | Against |
|---|---|
| Replies wait until two witnesses are in sync | Every failover would pause for a whole image, and every stalled disk for its stall. |
| Step aside only after 500 ms, as before | It narrows the window, and closes nothing. |
| A third witness on the standby's host, and any two will do | The simplest. But that host would take twenty logs and their merges all day, for a fault of seconds, and disks would grow by half. |
| The notes carry the entries | Five times the traffic in a lag, to hosts that need 1 MiB of disk today. |
| 0.4.0's bridge: a log that the record names, and that hands itself back | It was a kind of copy, with rules in the record, takeovers, `recover` and deletion. [Six bugs](two-witnesses.md) were in those. |
| **A log that no record names, beside the notes** | After the fault an operator must run plain `ccr recover`. |

## Why it is small

**The rule is local.** Each entry is on two hosts' disks before it is noted or released, in a witness or in a log. By induction, the disks of all hosts but any one then hold an image and every released entry after it.
So nobody tracks which logs lead from which copy, and a takeover, a new standby or a dropped laggard needs no rule. Nothing goes until two witnesses are in sync again.

**The logs prove nothing.** With one witness in sync, the notaries' notes already cover every reply. Any witness that reaches them has everything, however it got there, and entries chain by their checksums.
So a log needs no fence, boot or term. One that is stale, damaged or rolled back can only fall short. That is why the note stays, though the first plan was to replace it.

**Notes and floors wait for the log too.** Otherwise the laggard and the log would have every reply, and still fall short of the proof.

## Choices within that

- **Who logs.** The primary, unless its own witness is in sync or is the late one, and otherwise the standby. Both at once was the first plan, but the slower skips what the quicker has let go, and would leave thousands of pieces.
- **When it starts.** In the turn that proposes the swap, or when a witness has been late for 125 ms. Its first write goes into a file that was zeroed beforehand.
- **Where no log joins up, replies wait for a second witness.** That is so after `create` and a forced recovery, when the only other host is a new standby, and after a restore with over 8 MiB unreleased.
  A restore keeps the end of the log that it read for this, and the other witness now catches up from that too.
- **A disk that has failed excuses the rule:** if the log's disk is full, or stalls for 500 ms, or no log joins up and a whole search placed no witness, in which that disk refused one, for any reason, or failed to fill one. That disk is then the promise's one fault.
  To wait would bring back [bug 99](bugs/bug-099-dead-disk-no-replicas.md). `ccr status` says `only one disk keeps replies`.
- **No bound but the disk.** A fixed one would end the promise with no disk at fault, for instance while etcd is down. The logs stop at half of the free space, so that a witness still fits.

## An excuse ends with its cause

At first an excused entry was simply counted as doubled, and the excuse stood until two witnesses were in sync. The primary's disk counted as failed once its own witness was 125 ms late.
So a lagging standby and one such stall left replies on one disk long after every disk worked ([bug 380](bugs/bug-380-excuse-outlasts-its-cause.md)).

| Option | Against |
|---|---|
| Only raise 125 ms to 500 | A longer stall still leaves the gap open. |
| No excuse at all | A dead host and one full disk would stop the workload, as in bug 99. |
| Name the gap in the record | One more swap in each such pause, and a log still could not close the gap. |
| **Keep the true end of the second copy, and judge the excuse anew at each release** | Where the entries are gone, replies pause for a fill at the moment of the repair. |

The primary and the standby already keep what a lagging witness lacks, so the log usually just catches up. A failed disk is tried four times a second.

Three places took "released" or "dropped" to mean "doubled", and would have hidden the gap from a successor: a standby's heartbeats, a recruit's first entry, and a restarted witness's merged log.
Heartbeats now say how much is doubled. So a restore from a lone witness that has restarted cannot know, and waits for a second witness.
An entry's own heartbeat has no room for that, so in a gap it releases less, and replicas apply the rest every 25 ms. That costs no byte in the usual case.

In the simulator, a last witness that stalls pauses clients for just over 500 ms if only one other disk is left, and for under 350 if two are.

## What is left

- A full disk also counts as failed when it has no room for a dropped witness's copy beside its successor. The old one then goes first. Holding replies would not help: the image itself is on one disk for that fill, and the other choice is never to repair.

## Wrong guesses

- **That one log is always enough.** While the last witness has failed, its successor may land on the very host that logs. 3 seeds of 2,500 then served nobody. Now both log.
- **That a gap, once excused, could last until two witnesses are back.** In 2 seeds of 5,500 the next lone witness went to the disk that had failed, so one host's faults were enough to lose replies.
- **That a new workload could fill both witnesses before its standby.** If its own disk has no room, the second took the standby's host, or the far witness's place.
