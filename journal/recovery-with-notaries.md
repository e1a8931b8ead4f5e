# Recovering, plain and by force, once there are notaries

## The problem

0.4.0's planner guessed the last record from a roll call of its members, and then leapt two versions past it. Bugs [168](bugs/bug-168-stale-last-record.md), [285](bugs/bug-285-recover-misses-heir.md) and
[286](bugs/bug-286-recover-drops-recovered-side.md) were wrong guesses. [Notaries](notaries.md) can prove which record is the last. But they also make workloads wait that used to go on, so `--force` is needed more often,
and must say what it costs. [An earlier page](forced-recovery.md) has which copies it may delete; that is unchanged.

## Finding the last record

`--dry-run` and `status` must change nothing, and the real proof is a round that signs.

| Option | Why not |
|---|---|
| Count in the planner who holds which version | A second copy of the quorum's rules, with half-signed swaps, rivals and changes of the list. The old planner's bugs were all differences between such copies. |
| Always put the record back and seal it, even for a dry run | A refusal would take a name and port, which may belong to a namesake |
| **Read the notaries' entries, and play the shipped `Sealing` on copies of them** | Chosen. It takes 30 lines. The command then does the real round, and goes on only if that ends at the same record. |

The play leaves out a notary that says that it cannot write. If the real round finds another, the command plans once more without it. Otherwise `--force` would see a safe way for ever, and never take effect.

If the primary runs, the record goes back unchanged. 0.4.0 made every workload fail over after etcd's loss. Otherwise the next version names no primary, and the replicas take over by the ordinary rules.
It keeps both witnesses with their old boot ids, and the floor. So the restore repeats the planner's check of the disks, and a mistake in the planner cannot serve a disk that went back.

## What force takes

Copies were ranked by the term that they had accepted. A laggard, or a witness that a restore has fenced, accepts a term of which it holds nothing. So they are now ranked by their last whole entry.
That was not enough. A model reader showed that a restore which is refused for a rollback has already written an entry of its new term, so force took the worst copy, with a count of 200 against 5,000.
Ranking by length alone after such a halt was wrong too: a deposed primary's witness may be long, and lack a whole later term. So only the refused term is lowered, to the highest before it.
A copy of that term is never deleted. If it is still the best, force says that it lacks replies, and keeps every other disk.

Force compares that entry with the notaries' last note, and says one of four things: it falls short; it reaches it; it reaches it as far as those who answer know; or there is no note.
Reaching the note is no proof, since a note trails the replies by up to 100 ms. So a power cut that destroys the primary's machine needs `--force`, though it loses nothing unless the other disk went back as well.

| How to order two forced recoveries that did not see each other | Why not |
|---|---|
| By their count, then version | Both have the same count, so the longer history wins. That is bug 286. |
| By a random id | The one that the operator gave up on wins half the time |
| **By the operator's clock, but above every id that was seen** | Chosen. With a wrong clock the earlier may win. The loser's disks are kept either way. |

The first version told only the new notaries. The old ones that it left out then stayed a quorum for good, and a later loss of etcd could have led plain `recover` back to them.
So force tells every host that holds a record of the workload, and a notary that was away learns it from etcd. [Bug 301](bugs/bug-301-forced-recovery-forgotten.md) has what happens if etcd loses the forced record before they return.

## A serving workload that has lost its quorum

It goes on until its next fault, and only force can give it new notaries.

| Option | Why not |
|---|---|
| A new generation id that resets no client | Gateways must reset at a new id, since two forced recoveries can have the same count |
| New notaries in the same generation, 100 versions ahead | If etcd goes back just then, the old notaries can seal a rival, and "one sealed record for each version" is what all else rests on |
| **An ordinary forced recovery, but only if the workload is named** | Chosen. `--all --force` never resets clients that are being served. |

## Records of 0.4.0

They have no notaries, so plain `recover` needs all their hosts, even when etcd shows no sign of having gone back. 0.4.0 took etcd's word then, which is [bug 10](bugs/bug-010-restored-etcd-late-host.md).
The price is that, during an upgrade, a halted workload with a dead host needs `--force`.

## Faults aimed at real hosts

Each ran once, with a counter whose every reply was checked. None lost one.

| Fault | Outcome |
|---|---|
| The witness's and the log's hosts die while `recover` replays 50 MiB of a [stopgap log](stopgap-logs.md) | It fails and says why. The next one goes on. |
| Two such commands at once | One succeeded. The other cut back what the first had added, failed, and suggested `--force`. A witness now skips entries that it has. |
| After a takeover and a notary's restart, etcd and the old primary's disk go back, and the new primary's host stays away | It is restored from the far witness, with no command. |
| The same, but the far witness's disk goes back | It halts. Plain `recover` refuses until the host with the log is back, and then succeeds. The refusal did not name that host, which the record had forgotten, so it now names absent notaries too. |
| A notary's file is garbled in a power cut, and all hosts die again at each of two restores | It comes back by itself. |
| `--force` where only one disk has room for a witness | It serves on that one. |

## Two old suspicions

- **A restore went to the host of a primary that had given way,** which was as cut off as before. Nothing kept it away: only the hosts of failed restores were avoided. In the simulator that cost 20 s more. The first try now passes that host over.
- **`ccr status` of a workload that is down flipped between two records.** It was not reproduced, but the code allows it. While a swap is half signed, the command shows the parent, which it learns from the hosts.
  If the primary's host is listed and silent, it can use up the time, and etcd's record is shown. Nothing acts on what it shows, so that stays.
