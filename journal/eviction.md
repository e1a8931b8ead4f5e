# Evicting a standby for a workload that is down

A primary's host and the standby host die together. The surviving primary puts its new standby on the rack's spare at once, and the other workload's witness asks for a restore 1.5 s later.
It found no memory, and stayed `down` for good (bug 729, 3 runs of 3).

| Option | Verdict |
|---|---|
| Delay new standbys until restores have had their turn | The second host may die a minute later |
| Keep a guest's room free on each spare | Then a spare never holds a standby, and every loss of the standby host stays `unprotected` |
| The host closes the standby, as if it had died | That standby may hold the only stopgap log, or be the only other host that a reply rests on. Its workload would then stop |
| The primary gives the standby up, as it does a broken one | Replies wait from then until the swap, and for good if etcd or a witness fails in between |
| **The primary leaves it out of its next swap, and feeds it until that is sealed** | Chosen, as R15. A swap that cannot be made costs nothing, and a witness that fails first calls it off |

The host first books the restore's empty image, beyond its limit, and then evicts until it is within that again. So nothing else can take what is freed. It admits no standby meanwhile, because the evicted one's own successor
would need no new memory: it reuses the old image.

A restore also prefers its last primary's host, once that has restarted. After a power cut each guest then goes where it fitted before, and small ones no longer take the only hosts that fit a large one.
The test is the host's boot, since a dead host stays listed for seconds, and a dial to it costs one.

In the simulator an eviction keeps clients waiting for under 100 ms. A standby whose workload has one witness is never evicted, so a workload can still stay `down` beside such a one.
