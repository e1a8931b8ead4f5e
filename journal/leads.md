# Leads: suspicions that are not yet traced

None of these is known to lose a reply or to give a wrong one. Each goes once it has a cause, as a fix or as a numbered bug.

## Seen

| What | When | Guess |
|---|---|---|
| A workload is `unprotected` without a fault | For 2.2% of one run in three of the rack's burst, with 3 to 8% of the CPU stolen | None. In another such run, no replica lagged |
| Noisy guests' shares of the link differ by 25%, and by 42% | One run each of `bench/link`'s `noise` and `witnesses`, with too few cores. 0.4.0 had 11% in the first | None |
| No restore within 30 s | Once, in `test_a_witness_that_restored_on_its_own_host…`, at a load of 120 | [Four notaries would explain it](crowds.md#a-restore-that-never-came), but only if the fifth host was silent for the whole test |
| The black-box check "replicas are kept" fails | In three scenarios of a link that collapses, whenever the replica steps aside | It lags until [its backlog has crossed](bugs/bug-311-guest-outruns-a-laggard.md) |
| A witness's host keeps over 12 MiB after its load has ended | Once, in `test_a_witness_shrinks_after_its_merges` | A link's large queues, which are now returned. It was not reproduced |

## Found by reading

- A host reads all its stopgap logs before it listens, which could take minutes after hours without a second witness.
