# Bug 237: after a plain `recover`, the only witness with later replies was deleted as it returned

- **Found by:** a model fixer, who played [bug 168](bug-168-stale-last-record.md) with one spare host in place of two.
- **Cause:** a safe recovery skips one version, for a swap that nobody saw, and kept no digest of it. A copy that knew exactly that version saw no fork. It took itself for a dropped witness, and was deleted once the older history was protected.
  The first fix kept that digest, which lasts for 32 swaps and not past another recovery. And a folder that failed to open was deleted at once, since only a running copy looked for a fork.
- **Fix:** the record notes each such recovery for the rest of its generation: the version that it came after, and that version's witness. A copy that knows a later record without the note halts the workload, and `--force --from HOST` chooses. `Custody` keeps a fork's folder that does not open.
- **Tried:** on paper, calling every unseen swap a fork. A primary that dies just after an ordinary swap would then halt a sound recovery.
  Also on paper, keeping every witness whose descent cannot be proved. A host of 0.3.2 drops all proof at each swap, so a rolling upgrade would leave dropped witnesses on the disks for good, as in [bug 93](bug-093-own-spare-blocks-witness.md).
- **Test:** each case of `test_a_witness_that_recover_could_not_know_of_halts_the_workload` fails without its part of the fix. `Recovery.AForkOutlastsTheDigestsAndFurtherRecoveries` has 100 swaps, and the stale records that must not object.
- **Cost:** a needless halt, if etcd is lost within moments of recording a witness that then misses the recovery. A new field, which grows by about 45 bytes with each recovery from a lost or restored etcd.
- **What that left open in 0.4.0:** a host of 0.3.2 that wrote the record dropped the note, and such a witness was then deleted as before.
- **Closed by** [notaries](../notaries.md), twice over. A plain recovery now builds on the last sealed record and skips no version, so it makes no fork. And no older host can drop
  a field: one of 0.3.2 is refused, and one of 0.4.0 cannot read a record with notaries.
- **Test now:** `PromiseWithSpares.Number237AWitnessThatARecoveryMissedIsAwaitedAndKept`.
