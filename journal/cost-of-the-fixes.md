# What 0.7.0's fixes of losses cost the rack

`bench/rack --guests 20 --burst --in-bursts --fault kill --seconds 20`, by address, on one 32-vCPU virtual machine with one disk. The versions ran in turn. Every answer was right in all four runs, and every copy equal.

| Run | Version | Pooled p50, ms | Pooled p99 | Worst server's p99 | Pause |
|---|---|--:|--:|--:|--:|
| 1 | With the fixes | 5.3 | 56 | 242 | 341 |
| 2 | 943205bf | 5.9 | 74 | 188 | 323 |
| 3 | With the fixes | 16.3 | 135 | 434 | 583 |
| 4 | 943205bf | 207 | 4,522 | 5,767 | 2,623 |

Other tests shared four of the cores in the first two. Runs of one version differ by more than the versions do, so this shows no cost and no gain. The fixes were not timed one by one here; each design's page has what was measured of it alone.
