# One protocol

## The problem

0.5.0 ran [a second protocol](upgrading-from-0.4.md) for records without notaries, so that a cluster could leave 0.4.0 one daemon at a time. It had one witness and no quorum.
Testers lost replies under it in bugs 8, [168](bugs/bug-168-stale-last-record.md), [602](bugs/bug-602-witness-goes-on-unseen.md) and [613](bugs/bug-613-stalled-disk-hides-a-rollback.md), and each patch bred another.
Bug 168's page shows that no rule among a workload's own hosts can close them all.

## The rule

No copy acts on a record without notaries. It makes no swap, takes no message from a peer, and keeps its files as they are. Links refuse daemons of 0.4.0.

`ccr recover --hosts LIST` replaces such a record with one that has notaries. It needs every host of the cluster to answer with this release, since any of them may have been recruited unseen.
Only the operator knows that list: etcd's may have gone back. The command checks it against every host that answers or that any record names.

| Question | Chosen | Not chosen |
|---|---|---|
| Who checks the old notes of progress? | The first primary. The new record carries the highest note or floor, as a floor of term 0. | To raise etcd's floor: etcd may go back before the restore. A new field: 0.5.0 drops it. The command itself: a witness knows its progress only by replaying its log. |
| When is a stored bridge replayed? | After the notaries are named, by the same `Handback`, whose swap is then sealed like any other. | Before: that needs a swap without notaries, and the guard that went with it. |
| When is the second witness filled? | Afterwards too. Rule W6 holds replies until then. | Before: only a primary can fill one. |
| What if there is no room for it? | The command leaves the record as it is, so that `backup` still reads the witness. | To open it and hold: a witness gives no backup of an epoch that waits for its release. |

With every host heard, a lost or restored etcd no longer needs `--force`.

## The price

A cluster that skipped 0.5.0, or has not finished its upgrade to it, must stop. Its clients are reset, and each workload waits for a restore, 5 s for its old gateways, and a fill.
One host that is gone for good costs `--force`.

## What it cannot see

A host that the operator leaves out, that is off, and that no other disk names. And a rollback by less than the 100 ms by which 0.4.0's notes trailed its replies: no disk has a trace of those.

## Deleting the old one

The old protocol's code stayed in `src` for one more release, though no copy used it. Deleting it removed about 1,100 lines from 100 files. What reads its records and files stays.

That deletion took one rule too many, as a second reader found. It assumed that no primary runs under a record that names a bridge. But 0.4.0 kept an inherited bridge beside a witness on the primary's own host, and `recover --hosts` keeps both.
The restored primary then released replies that the bridge lacked, while that could still be handed back in place of the witnesses. So a primary again swaps the bridge out first. `StoredBridge.ThatAWitnessHasOutrunLeavesTheRecordBeforeAnyReply` shows it.

Each other test of `has_notaries` still runs: for a stored record, or for a copy that has seen no record yet.

## Tests

`LegacyRecord` and `StoredBridge` in the simulator, whose observer fails any release without notaries. About one seed in fourteen opens a stored cluster amid faults.
`tests/system/test_stored_clusters.py` opens what 0.3.2 and 0.4.0 wrote, and the black box runs the real 0.4.0 and 0.5.0.
