# An etcd that answers, and is no use

## A stray member

One of three members was wiped, and restarted with etcd's defaults. The client took the first answer from any listed address, and the stray
answered. Hosts read that their records were lost, and held all output beside a healthy majority. `tests/system/test_etcd.py` shows it on 0.3.2.

etcd derives a member's id from its peer URLs and the cluster token, and the cluster's id from its first members' ids. So a rebuild or a restore
may or may not change the id, all members that start on the defaults share one, and `--force-new-cluster` keeps the old one.

| Option | Why not |
|---|---|
| Store the id in each data folder, or take it as a flag | Commands have no folder, and a rebuild would need a step on every machine |
| Follow the id that most listed members report | Two strays on the defaults are a majority, and a forced member passes as real. A host that reaches one good member could not start |
| Send every request to a majority | Two or three times the load on etcd |
| **Ask each member for its member list, and check every reply's header against that** | Chosen |

A member whose list has only itself is never used while several addresses are listed. Of the rest, a process follows the cluster that most
report, and changes only for a majority of those listed. A member is asked again after any error, and when its id or raft term changes, since
a forced member keeps the id but must win an election. That costs a failover two round trips if it meets an election: with the leader killed
or frozen, a swap ended after 165 to 220 ms (`directory_test`, busy machine), as before.

A rebuild with one member cannot be told from a stray whose peers are down, so it is refused until it has a second or is listed alone.
A member that is replaced between two requests can still get the second. Its answer is dropped, and the request repeated.

The first test of a forced member failed for another reason: the other two exited. It has to be out of their reach to live beside them.

## Writes that are refused

Under the CORRUPT alarm etcd still answers read-only transactions, and hosts looked only for `NOSPACE` in its status. So workloads stayed
`protected` while no takeover could be recorded.

Three members of etcd 3.4.23 on loopback, 500 transactions a second for 10 s, each with a look-up's three reads, one run on a busy 32-core machine:

| Proof | Cores, all members | Median | The database grew by | Why not |
|---|---|---|---|---|
| None: a read | 1.74 | 3.0 ms | 0 | |
| Look for more alarms | | | | It misses every other cause, such as disks that have stalled |
| Put a key | 2.51 | 3.7 ms | 316 KiB | That is 2.6 GiB a day without compaction, which is off by default, and the quota is 2 GiB |
| **A put whose condition never holds** | 2.48 | 3.5 ms | 0 | Chosen |

etcd judges a transaction by both branches, so the last passes the quota and the alarms and is committed through raft, just as a swap that loses.
It rides on a look-up that was due anyway, once in 2 s for each host, and the host's other look-ups share its result. So it adds no request, and
1,000 hosts make at most the table's 500 a second, whatever their workloads. Gateways and commands keep plain reads, which still work under an alarm.
