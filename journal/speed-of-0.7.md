# The speed of 0.7.0

The aim was a worst server that is nearly as quick as the typical one, in seven rows. **One is met, in the one case of it that was run. Three got worse: the minute, the steady rack and a kill in a burst.**

## The seven rows

943205bf (0.6.0) and 06ad9751 ran in turn on a virtual machine of 32 cores, both under the later harness and client. Times are in ms, and a p99 is the worst server's. An arrow leads from the p99 before a disturbance to that from 5 s after.

| Row | Target | 0.6.0 | Now | | Roofline, and what stands in the way |
|---|---|---|---|---|---|
| 1. The standby's host loses 40% of its CPU | 2 times | 0.56 → 5.9 | 0.70 → 3.8 | Missed | [late-replicas](late-replicas.md) |
| The primary's does | 2 times | 0.69 → 8.3 | 0.40 → 9.2 | Missed | |
| 2. A witness's syncs take 20 ms | 1.5 times, and `protected` again | 8.3 → 215, 9.0 → 274 | 7.7 → 7.5, 8.2 → 7.6 | The p99 is met | [late-replicas](late-replicas.md), [two-of-three](two-of-three.md) |
| 3. The minute with bursts | A median of 1.5 times the floor's 41, and no run over 2.5 | 360, 130, 133 | 319, 655, 225 | Missed: 7.7 and 16 | [a-requests-cost](a-requests-cost.md) |
| 4. The pause of a kill in a burst | 150 | 387, 364, 547 | 553, 761, 624 | Missed | [windows-from-one-budget](windows-from-one-budget.md) |
| A lone guest's | 40 | 85, 81, 85 | 42, 53, 42 | Missed, narrowly | [dismissal](dismissal.md) |
| 5. Steady, twenty | 8 | 20, 18, 22 | 25, 33, 33 | Missed | [a-requests-cost](a-requests-cost.md) |
| 6. `records`, the slowest guest's MB/s | 300 | 187 | 221 | Missed | [dense-guests](dense-guests.md) |
| 7. One guest by address, on tmpfs | 0.35 | 0.67, 0.58, 0.78 | 0.70, 0.90, 0.73 | Missed | [a-requests-cost](a-requests-cost.md) |

- **No row was to get worse.** The steady rack and the kill in a burst were slower in all three pairs, and the minute in two. The minute's pooled p50 rose in all three, from 13, 9.1 and 10 to 17, 27 and 14. The causes of the minute's and the steady rack's loss were not traced, and the second sitting below does not show the latter.
- A burst through gateways had 186, 128 and 174, and now 180, 176 and 139.
- The virtual CPUs waited for real ones for 35, 3 and 90 s in 0.6.0's turns, and 16, 195 and 14 s in the others. A turn had about 8,500 s of CPU. The slow primary ran in the second turns.
- 0.6.0 moved nothing for a slow host. Now a slow disk or standby caused two moves, and slow primaries eight. Over whole runs, `protected` stood for 97.6 and 95.3% with the slow disk (0.6.0: 99.0 and 98.7), 100% with the slow standby, and 86% with the slow primaries. Its share after the first 5 s was not kept.
- The floor ran once, and the minute three times where the target asks for five. A disk that stalls, and a witness with a tenth of a core, were not run.

## Commands

| Row | `bench/rack` with |
|---|---|
| The minute | `--burst`, and `--floor --burst` |
| Steady | `--resident 256MiB --warm-up 2 --seconds 6` |
| Through gateways | Steady's, and `--burst --gateways 2` |
| One guest | Steady's, and `--guests 1 --witness-dir tmpfs --seconds 4` |
| A kill in a burst | Steady's, and `--burst --in-bursts --fault kill --seconds 9` |
| A lone kill | Steady's, and `--guests 1 --rate 2000 --fault kill --seconds 2` |
| Slow hosts | `--guests 2 --resident 64MiB --rate 10000 --warm-up 1 --seconds 18 --witness-dir tmpfs --spare-hosts 2 --slow`, and `witness:sync=20:2`, `standby:cpu=40:2` or `primary:cpu=40:2` |

Row 6 is `bench/link --case records --seconds 4`.

## Two earlier sittings

Each had the same kind of machine, 20 guests of 256 MiB for 6 s, and three runs in turn. Each version had its own harness.

| | First: 943205bf | fcc7bf55 | Second: 943205bf | 3d5b8546 |
|---|---|---|---|---|
| A burst's p99 | 410, 260, 111 | 426, 455, 426 | 137, 137, 199 | 137, 176, 110 |
| Steady | | | 39, 22, 24 | 28, 26, 20 |
| The pause of a kill in a burst | 752, 343, 362 | 1,622, 559, 722 | 360, 618, 319 | 566, 606, 668 |
| A lone kill's | 79, 80, 81 | 86, 81, 88 | 82, 81, 80 | 42, 44, 41 |

The first showed bug 16701. 3d5b8546 has its fix, [dismissal](dismissal.md) and [input pricing](pricing-input.md). The longer pause in a burst is a regression that remains: [a successor's windows](windows-from-one-budget.md) start strict.
