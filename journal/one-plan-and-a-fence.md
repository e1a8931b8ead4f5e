# One plan for `recover`, and a fence before force

Testers lost confirmed replies through `ccr recover --force` in two ways. Its dry run said "nothing lost" and the real run lost hundreds (bugs 603, 604 and 609).
And it started a history beside one that could still serve (bugs 301 and 611).

## One plan

The old command planned and acted in one pass. A step that failed became a clause in the message, and planning went on with what was left.
Now both runs rehearse: hosts fetch every log and check it against the copy, and store nothing. One plan is made from that. The real run then does only the steps that this plan needs, and fails if any falls short.
A plan is forced only if every running host has given all that it holds. A round that begins again, because the record changed, may not settle for less than the one before.

That still left a host that dies between the two commands. So the dry run notes in etcd how far its plan reaches ([bug 824](bugs/bug-824-plan-changes-after-dry-run.md)).

| For a log longer than the witness's disk | Verdict |
|---|---|
| Release what the notes cover, and let merges run as usual | Not enough: the default log limit is 1 GiB, whatever the room. |
| The same, and merge at once when the new log takes a third of the free room | Chosen. A log of 120 MiB passes through under 100 MiB of room. It needs two segments, and room for the state. |
| Rebuild in a standby's memory, and write nothing | It needs no room, but the record would then name only a copy in memory, and replies would wait for room for witnesses all the same. `--as` reads in this way. |

## The fence

[Bug 301](bugs/bug-301-forced-recovery-forgotten.md) was once held to have no fix, since a fence leaves no way out when three hosts are destroyed. Two things answer that.
An empty host of the same name and address stands in, and counts as restarted, which the quorums already allow for. And `--as` starts the best copy on another port, which needs no fence.

| For the promise | Verdict |
|---|---|
| An ordinary sealed record that halts the workload | Stand-ins count for no seal, and rivals that split the signatures block it. Those are the cases that need force. |
| A made-up record of a very high version, which 0.5.0 would honour too | It overwrites the last record, which may be the only one left, and a notary would take it even if it had just signed a later one. |
| A request of its own, stored beside the record | Chosen. A notary of 0.5.0 cannot promise, so force names it and asks for an upgrade. |

A promise by a minority must not cripple a workload that goes on. It ends once the notary is shown a later sealed record, since a quorum that signed that can never have promised.

Force fences each record that may be in force, and not only the last that is proven: etcd's may be sealed among hosts that are away.
It is not enough that the primary of an unsettled record is gone. That may be a restore, whose predecessor still has all its replicas.

A primary that the fence stops in mid-epoch may lose its image, as the simulator showed. So force takes a running primary only if no replica in sync follows it.

The price is availability: force now needs four of five notaries, or three that have not restarted, where it needed none.

## What no rule can close

| Case | Why |
|---|---|
| A notary resumes from a snapshot of its memory | It has its old boot and its old answers, like one that was paused. To allow for it, every quorum would need four of five, and the loss of the primary and the standby together would need an operator. |
| Two disks go back together, and whoever saw more is away | Those who answer then have exactly the bytes of a cluster that lost power at that earlier moment, which must go on. |
