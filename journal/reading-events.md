# Reading one workload's events

`ccr events NAME` read pages of 5,000, newest first. etcd reads a whole range before it sorts it, so every page cost all events that were left.

Seconds, with 300,000 events of 400 workloads over a week, on three members of etcd 3.4.23 on loopback. One run each, on a busy 32-core machine.

| Way | All workloads | A workload with 750 | One whose only event is the oldest |
|---|---|---|---|
| Sorted pages (0.3.2) | 0.6 | 5.1 | 23.7 |
| Count ranges of time, and read small ones unsorted, four at once | 0.3 | 0.9 | 4.7 |
| **That, and a second key for each event, by day and workload** | 0.4 | 0.3 | 0.3 |

With all of them inside ten minutes, the last two rows were 0.6, 1.4 and 6.4, and 0.8, 0.5 and 0.4.

The second key doubles the space that events take. Moving them to new keys would not, but older commands would miss them, and a list of all workloads
would have to merge hundreds of ranges. Hosts of 0.3.2 write no second key, so a day's index is used only if it has as many keys as the day has events.
That needs no marker of an upgrade, and the middle row applies for at most a week after one.
