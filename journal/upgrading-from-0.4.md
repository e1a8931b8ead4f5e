# Upgrading from 0.4.0

This was 0.5.0's design. [One protocol](one-protocol.md) has replaced it.

## The problem

Notaries prove that a record is the last. A *legacy* record has none. That is every record that 0.4.0 or 0.3.2 stored, and every one written while a daemon of 0.4.0 is listed.
0.4.0 guarded those with a roll call, vouchers, 4 s waits for objections, digests, notes of progress and floors, and still lost replies (bugs [8](bugs/bug-008-rolled-back-disk.md) and
[10](bugs/bug-010-restored-etcd-late-host.md)). The aim was one small guard that is at least as safe, also beside daemons that still do all of that, and that the next release can delete.

## The rule

Only a record's members can have replaced it. So a copy of a legacy record that has restarted, or has heard from neither etcd nor its peers for 2 s, makes no swap until:

1. etcd holds the record;
2. all its hosts have answered with their disks;
3. no host of the rack that answers knows a later record or term.

`weigh_answers` is that rule, for the copies (`LegacyGuard`) and for `ccr recover`. It uses the requests `report` and `recall`, which 0.4.0 answers too.
A copy that stayed in touch asks nobody, so an ordinary failover is as before. A primary needs the same proof to name the first notaries, and every member's host must be among them.

A witness answers only with its folder. The host of a primary or a standby answers with its note of their last record. 0.3.2 kept no such note, and its records have no `ancestors`,
so under those any answer counts, as it did in 0.4.0.

## Options

| Option | Outcome |
|---|---|
| Keep the roll call for legacy records | Bugs 8 and 10 stay open during each upgrade, and so does all the code. |
| The rule alone, with nothing else kept | Less safe than 0.4.0, for the reasons in the next table. This was the first plan. |
| Put legacy records in the notary's store, in place of `records/` | A legacy record would take the signature of the first notarised version. 0.4.0's files must be read anyway. |
| Let the rule also end the wait after a restored snapshot | 0.4.0 makes the operator do that, with a recovery that skips a version to fence an unseen swap. Left as it was. |
| Ask only the record's hosts | The 4 s wait let any live copy object. Asking the whole rack replaces that, once the members have all answered. |
| The rule, and what 0.4.0 relies on | Chosen. |

## What is gone

The roll call and its vouchers, a gateway's word for a disk, both 4 s waits, the exchange of records between doubting copies, the bookkeeping of orphaned notes, and the heir.
Of 0.3.2: the versions for each message, the reworded acknowledgement, and the comparison that left out the fields which it dropped.

## What stays for one release, and why

A workload that was created with notaries uses none of it.

| Piece | Without it |
|---|---|
| Last records (`records/`) | A host could not answer for a primary or standby that has ended. |
| Notes of progress | A legacy record has one witness, so nothing else shows that its disk went back. A witness of 0.4.0 would take a new host's answer as a voucher for that disk. |
| etcd's floors | The notes would not reach a restore on a host of 0.4.0, which reads only the floor. And nothing would expose a rollback of all three hosts. |
| Publishing notes (`testify`) | A witness of 0.4.0 that a stale gateway has vouched for ignores the hosts' answers. Only the floor, or a late word to its primary, stops it. |
| Objections, also by gateways | A copy of 0.4.0 goes on after 4 s unless one appears. Putting a later legacy record back would not do, since that may not be the last either. |
| Ancestors and notes of recoveries | A new daemon would drop them, and 0.4.0 would delete a fork's witness: [bug 237](bugs/bug-237-late-witness-deleted.md) with the parts exchanged. |
| The mark of a restored snapshot | A restore within 2 s puts nobody in doubt ([bug 11](bugs/bug-011-restored-etcd-within-2s.md)). |
| `Handback` | A stored bridge holds the only copy of its replies. |

The next release deletes `src/legacy`, `host/legacy`, `record/legacy*`, `record/released.h`, `replication/handback`, `witness/{notes_file,bridge_log}` and `directory/restores`, and refuses format 1.

## Across the first notarised record

The first record with notaries keeps its ancestors for good, with its own version in `notarised_at`. So any legacy record can be told to be its ancestor or a fork, however many swaps follow.

| Case | Result |
|---|---|
| etcd goes back to an ancestor | A copy that knows the notarised record puts it back. One that does not hears of it from the hosts' notaries, and does the same. |
| etcd holds a fork, or a legacy record or objection of version `notarised_at` or above | Both sides may have replied. A notarised copy objects and holds its output, and only `--force` goes on. |
| A fork's witness returns after the other side has notaries | It is kept, and says why. The workload goes on. |
| A forced recovery named no notaries, and both its side and the side that it gave up get some later | The recovery wins. Its count stands in for the id that it never drew. At first only ids were compared, so the side with more swaps won, and the other's witnesses counted as superseded. |
| A gateway of 0.4.0 is running but unlisted as `ccr create` names notaries | It skips the record, says so in its log, and never opens that port. Its other workloads go on, and `ccr doctor` names it once it is listed again. No client of the new workload reaches it, so nothing is lost. |
| A host of 0.4.0 asks about a workload that has notaries | It gets an answer with no host's name, which it counts as none. An error would have counted as a wiped host's consent. |

0.4.0 reads records from etcd, from folders, from reports and from messages. A format number guards only the first two: its `ccr recover` could have rebuilt a lost record from a report, without the notaries.
So a notarised record's JSON has an object under `ancestors`, and 0.4.0 can parse it nowhere.

## The heir

If a lapsed witness had no room for its bridge's entries, 0.4.0 copied it to another disk, which led to bugs 260, 270 and 285. Now the bridge names the full host and offers its entries every 3 s,
until the operator frees room or moves the folder. Neither copy changes meanwhile. Only data that was stored with a bridge open can meet this.

## The price

Under a legacy record these now wait for a host, where 0.4.0 went on: a power cut from which one of the three hosts does not return with its disk, and a host that is lost while etcd is out of reach for over 2 s.
`ccr status` names the host.

Each reply also waits for a note on the primary's disk, so that the shortest rollback of the witness [is noticed](bugs/bug-008-rolled-back-disk.md).

A new primary opens no bridge, so a witness that it loses holds replies until another is filled. That took 1.01 s for a guest of 128 MiB on a busy machine, and grows with the image. A drain avoids it.

## What it cannot see

- A fork that 0.4.0 had already hidden, so that no host that answers knows of it.
- Under a legacy record: [the rest of bug 168](bugs/bug-168-stale-last-record.md#a-record-without-notaries), in which etcd's folder is copied back, the earlier hosts' disks noted nothing, and all who know are away.
  Closing that would take a quorum, which 0.4.0 cannot read. Where etcd's loss or restore shows, `ccr recover` needs `--force`.

## Tests

`LegacyRecord` and `StoredBridge` in the simulator, with a mutation for each rule. `tests/system/test_stored_clusters.py` opens whole stopped clusters that 0.3.2 and 0.4.0 wrote.
`tests/blackbox/check.py --released` runs the real 0.4.0. Its rolling upgrades, with a primary lost after each step, had longest waits of 0.54 to 0.67 s, with two clusters on four cores.
