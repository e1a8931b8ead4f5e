# Bug 237: after a plain `recover`, the only witness with later replies was deleted as it returned

- **Found by:** a model fixer, who played [bug 168](bug-168-stale-last-record.md) with one spare host in place of two.
- **Cause:** a safe recovery skips one version, for a swap that nobody saw, and kept no digest of it. A copy that knew exactly that version saw no fork. It took itself for a dropped witness, and was deleted once the older history was protected.
- **Fix:** the recovered record says which witness that skipped version must have. One with another is a fork, so its copy halts the workload, and `--force --from HOST` chooses.
- **Tried:** on paper, calling every unseen swap a fork. A primary that dies just after an ordinary swap would then halt a sound recovery.
- **Test:** `test_a_witness_that_recover_could_not_know_of_halts_the_workload` fails without the fix. `Recovery.AnUnseenSwapIsAForkOnlyIfItNamedAnotherWitness` has the harmless swaps.
- **Cost:** a needless halt, if etcd is lost within moments of recording a witness that then misses the recovery. The digest lasts like any other: for 32 swaps, and not past another recovery or a host of 0.3.2.
- **Still open:** after that, such a witness is deleted as before. A fix needs a stored field that outlasts the digests. The expected failure is `Recovery.OpenBugNumber237AForkIsForgottenAfterManySwaps`.
