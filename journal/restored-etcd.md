# When etcd goes back

## The problem

A copy that had seen a later record than etcd's held output, but told nobody. A copy that had missed the later swaps could not know. The simulator and
`tests/system/test_disks.py` show the case: a standby is frozen, dropped and replaced, etcd is restored from before that, and the standby wakes
and wins a takeover. With its old witness gone too, it recruits new replicas and serves a history that lacks released replies. A deposed primary, a
dropped witness and an old bridge can do the same, since each needs only one swap.

## Options

| Option | Why not |
|---|---|
| Compare etcd's cluster id | A restore with the same members and token has the same id |
| Compare etcd's revision | The dangerous copy is one that has heard nothing since the backup, so it has no later revision to compare |
| Let the takeover happen, and halt on the first evidence | The old copy then has the highest term, so it fences the true one, and `--force` would choose it |
| Ask every host before a takeover | Hundreds of requests for each workload, and it misses the gateways |
| **Whoever knows better objects in etcd, and whoever may be behind waits** | Chosen |

An objection is the later record with `halted` set, so it needs no new key or format, and an older host will not take over from it either. `ccr recover`
does not count it as the last record, and so demands all of its members.

Copies read etcd every 3 s, so the wait is 4 s. The copy in doubt also compares records with its old peers, which may be cut off from etcd.

## Who waits

A copy waits if neither etcd nor its peers have vouched for its record for 2 s. An ordinary failover is over well before that, and heartbeats
vouch while etcd is down, so neither pauses longer. The price is 4 s on a restore after a restart, when a backup is also most likely.

Peers cannot vouch for a swap that was never answered: it may have applied, and been undone by the restore. Its maker waits the 4 s before it settles it.

At first one heartbeat vouched. A frozen standby woke to a socket full of old ones, and took over. Now it takes a steady run of 150 ms.

## A gateway that knew too much

Gateways ignored a recovered record until a copy had taken it up, because a second recovery could not know to exceed it. But a gateway that
started at that moment took it as its first record. If etcd was then lost again, it refused the lower term for ever. It now starts with no term in that case.
