# Leads: suspicions that are not yet traced

None of these is known to lose a reply or to give a wrong one. Each goes once it has a cause, as a fix or as a numbered bug.

## Seen

| What | When | Guess |
|---|---|---|
| The rack's p99 rises to seconds | After about 30 s, when forty witnesses merge on one disk. On tmpfs it stayed at 28 ms | [The disk](merge-cost.md), whose rate fell after 15 GB. 0.4.0 was not run as long beside it |
| A witness's host keeps over 12 MiB after its load has ended | Once, in `test_a_witness_shrinks_after_its_merges` | A link's large queues, which are now returned. It was not reproduced |

## Found by reading

- A client's reset behind a shut window shows only at the program's next read or write. `upgrade --restart` may heed `--timeout` 30 s late while replies are held.
- A guest's dial goes through one gateway, even if that one alone cannot reach the destination.
