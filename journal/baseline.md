# The baseline

The baseline was to be the first commit that runs the demo, holds a rack of twenty for a minute with a p99 of at most
10 ms in both store modes, and fails over in under a second. **No commit meets the 10 ms** on the one machine available,
whose cores run out first ([latency.md](latency.md)). So the baseline is the first commit with no known wrong answer
or unequal copy: **e87ddb3**. It fixes the rate at 25,000 requests a second, at which a matcher dirties 310 MB/s.

All runs are on 32 vCPUs of AMD EPYC, with the load client of 500fb01 and new seeds.

| `bench/rack` | e87ddb3 | e76cfb5 |
|---|---|---|
| `--guests 5 --seconds 8`: the worst server's p99 in three runs, ms | 4.00, 3.71, 3.62 | 3.46, 3.65, 3.55 |
| The primary hosts' own memory, MiB a guest | 126 to 130 | 55 to 61 |
| `--guests 20 --seconds 12`: the same p99 | No figure: three of five runs could not create the guests | 23.0, 23.6, 15.9 |

The two columns were taken on different machines of the same kind, and not alternately as they should be. The first
attempt drove the old binaries with the new `bench/rack`, which needs a status field that they lack; that cost the
other two runs of twenty. So use each commit's own `bench/rack`. With five guests the difference in p99 is within the
noise. The work since the baseline went into making twenty run at all.

For version 0.2.0 the two ran alternately on one machine, and [earlier-figures.md](earlier-figures.md#against-the-baseline) has the result. The baseline could create its twenty
guests in three of eight tries.
