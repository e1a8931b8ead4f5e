# An archive's health is read from its store

Testers showed an archive with a lag of 0.3 s from which nothing could be restored, in three ways. The archiver trusted what it remembered of writing, and readers took the log's end for the end of time.
[The archive](archive.md) has the first design. These options were weighed by reasoning, and only the chosen ones were built.

## Checking the store

| Option | Against it |
|---|---|
| List the names | Misses an object that was cut or altered |
| Read everything again and again | Either slow to notice, or terabytes a month out of S3 for an idle workload |
| Trust the checksum that the store returns for a write | A folder has none, and a restarted archiver has forgotten them |
| **List with sizes and times, and read what is new or changed, and all once a day** | Each byte is downloaded once. Rot that changes no listing shows only after a day, or at a hand-over |

The lag waits for the listing and the first second of reading, but not for the rest, or a restart would make it unknown for as long as a base takes to download.
Damage is mended by a new base, since the witness may no longer have the entries. An idle workload's new base would begin at the same object as the old one, which may be the damaged one. So the primary closes an empty epoch first.

## The lag

We had taken a witness with nothing more to give for one that has everything. But it hears of a release late, and a laggard much later. So the archiver asks the primary for its mark, and vouches for the time of the question once the log has that mark.
That adds one round of 250 ms to the lag that is shown.

With a lag that is a true bound, nothing else needs a position in the log. A replaced witness, `drain` and `delete` each wait until the lag has passed a moment of their own.
An unknown lag is a huge number and not `null`, since 0.5.0 could not read a report with that.

## Times

Only the archiver can tell an idle workload from a dead archive, so it writes marks. One a second would be 86,400 objects a day, all of which a restore reads. They thin out to one in 30 s, and a reader waits for the next if it needs that.

For a time that the clock showed twice, our first thought was that the later side wins, since a clock is usually set back because it was wrong. But after a wrong step back, that gives a state from the future. Nothing in the log says which side was right, so the command asks.

`--keep` could have compared the hosts' clock with the archiver's, but both follow one time server. A guard in memory would not outlast a restart. So the log carries an age of its own.

## An old site with no way to the store

After a forced take-over, an old site that cannot reach the store serves on. No fix keeps the archive's other promises.

Take two runs. In both, the old site reaches neither the store nor the new site. In the first, the store is only away. In the second, the new site has claimed it by force.
The old site sees the same in both, so it acts the same. The first promise is that an absent store or archiver never holds a reply, so it serves in the first run, and therefore in the second.
The new site likewise cannot tell an old site that is cut off from one that is destroyed, and must be able to go on from the latter.

A lease in the store would end that, at the price that each outage of the store or of the archivers stops every workload. That turns one ordinary fault into an outage, to guard against an operator who forces a take-over without having stopped the old site.
So the fence stays with the operator, who controls where clients go, and `--force` says so.

## The checks in 0.6.0

The archiver checks that in the store. Every 4 s, or up to a minute for a long log, it lists all that a restore of the last moment needs. It reads each such object once, again if the listing shows a change, and once a day.
If one is lost or damaged, or the workload's copies were found to differ, the lag is `unknown` until a new base is stored. Neither `--keep` nor a hand-over relies on an object that it has not read.
