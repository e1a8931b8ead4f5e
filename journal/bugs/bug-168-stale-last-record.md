# Bug 168: plain `recover` trusts the last record on a disk that had stopped

- **Found by:** a model tester of the operator's tools.
- **Trigger:** the primary's disk stops taking writes, both replicas' hosts fail at once, and the primary goes on with two others. Then power fails, etcd is lost, the disk works again,
  and `recover` runs while the two new hosts are still away.
- **Cause:** no host of the old record could note the new one, so all three answer with the old record, exactly as after a plain power cut.
- **Why no answer can tell:** take the same run, but cut all power at the moment when the disk stops. The three disks are then the same, byte for byte, and nothing is lost. `recover` sees only those disks, so it must treat both runs alike.
  That also rules out a host that notes its disk's failure on its return: a disk that took no write shows no sign. So either the primary must not go on, or `recover` must refuse in both runs.
- **Tried: the primary goes on only once its disk has the record.** `test_a_standby_whose_disk_has_died_takes_over_and_fills_new_replicas` then got no reply. It is the same state, in which ccr promises to resume.
  Nor would holding output do: the new witness would restore after a power cut, and go on. And recording no new witness leaves the only copy in memory.
- **Tried on paper: `recover` asks every host that could have been recruited.** The three disks can list only hosts that were known before they stopped, and the usual repair is a host that is added afterwards.
  Recruiting only listed hosts leaves the only copy in memory again. A list would also make every dead spare block every recovery.
- **Refusing in both runs** is [bug 36](bug-036-recover-refuses-whole-disks.md). Every power cut with a lost etcd would need `--force`, which takes the same copy, so nothing would be saved.
- **What limited it in 0.4.0:** once a later witness returned, it halted the workload and was kept, and `--force --from HOST` went on from it. With one spare host it was deleted instead, which was [bug 237](bug-237-late-witness-deleted.md).
- **The wrong premise:** each option above assumed that the disks which must know are those of the workload's own three hosts.
- **Fix:** [notaries](../notaries.md). The primary goes on once three of five named hosts have the new record, so its own disk may stop, and a notary whose disk has stopped is replaced.
  `recover` follows the notaries from any old record to the last, and waits until a quorum of that one's has answered. If three notaries fail at once, the primary does not go on at all.
- **Test:** `PromiseWithSpares.Number168ARecoveryTrustsNoRecordOnADiskThatHadStopped` brings the hosts back, and sees every reply.

## A record without notaries

The argument above holds for it, and 0.4.0 may have left such a fork already. So `recover` now refuses in both runs: after etcd's loss or restore, it takes a disk's word for no primary or standby that has ended.
Copies that still run speak for themselves, and a cluster that was stopped whole with its etcd opens unaided.

This was at first rejected, because `--force` takes the same copy. But it does not claim that nothing is lost, it tells the operator to start every host first, it calls `ccr_on_restore`, and it keeps every disk that it could not see.
`LegacyRecord.Number168*` brings the hosts back, and finds every reply in the copy that force takes.

**One case is beyond any rule.** If etcd's data folder is copied back, nothing shows that, and no command is involved. The three disks and etcd are then, byte for byte, those of a cluster that was stopped whole, which must open by itself.
A gateway with `--data` that served the later history now objects, also after a power cut (`LegacyRecord.Number168AGatewaysFolder…`). No failover waits for its write, so a cut within that sync escapes it.
The manual lists the rest among the limits of an upgrade. These would narrow it for upgraded primaries, and were weighed on paper.

| Design | Why not |
|---|---|
| A primary names no new copy until its own disk has noted that it will | One stalled disk and one dead host would stop the workload. The note needs a place that 0.4.0 does not mistake for a record, and forks that 0.4.0 makes would remain. |
| A workload gets notaries once its own hosts and the gateways are upgraded | It shortens the time, and closes nothing. Hosts of 0.4.0 could no longer stand in, and a half-upgraded cluster could not go back. |

**The fix** gives up the premise that a stopped cluster must open by itself. [No copy acts on such a record](../one-protocol.md), and `recover --hosts` hears every host first.
`LegacyRecord.Number168*` and the black box's `etcd-is-copied-back-in-an-upgrade` show it.
