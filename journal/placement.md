# Placement and recovery without a coordinator

## Who chooses

Each primary chooses its own replicas from the hosts' entries in etcd, and the chosen host has the last word on room.
The entries are up to a second old, and when a standby host dies its 20 primaries all read the same ones. Picking
the least loaded host would send all 20 to it. A fixed random extra of 1.5 copies was the first answer; it fails
when one host has 18 standbys and the rest 20. The extra now also grows with the load, by up to a quarter.

New primaries are different: they cost a core each, and nothing is urgent. `ccr create` asks the best eight hosts for
fresh figures, and `ccr apply` counts its own choices. Applying 400 small workloads to 40 hosts on one busy 32-core
machine took 14.7 s and gave each host 8 to 11 primaries, 6 to 18 standbys and 6 to 16 witnesses. `ccr status` then
took 0.13 s, and 0.82 s with two hosts frozen.

## When `ccr recover` may claim that nothing is lost

A removed replica does not know that it was removed, so its report names a record in which it is in sync. If the
primary and the other replica are unreachable, that stale record is the newest one in sight. Only a member of a
record can replace it, so the newest reported record is certainly the last only if all of its members answer and
none has accepted a later term. Anything less needs `--force`.

This is strict: after every machine has lost power *and* etcd is gone, only witnesses remain, and `--force` is needed
although the witness almost always has everything. Accepting "both replicas agree" was considered, and rejected
because both may have been replaced since. A record that etcd still has is trusted, as an ordinary takeover trusts it.

A forced recovery prefers a later term to a longer log: a deposed primary's log can be long with epochs that
were never released.

## The settings of 0.6.0

The second witness goes on the primary's host, whatever its roles, and follows the primary after a switchover. If that disk will not do, any other host's does, except that of a host which is only a notary. Hosts with the role have the first 3 s.
No witness goes on the other's disk, unless the cluster has only ever had one. A witness that joins displaces any on its own disk.

A witness moves if only its host could take a missing standby, and a standby if only its host has room for the far witness. A host that is filling four copies admits no more standbys, unless the workload has no replica in sync.

As notaries, a workload takes its own hosts first, and no more than two in any rack. If the racks are too few for that, its own holds the rest, and hosts without the role `primary` go first.

A copy moves back after 3 to 6 s of protection. Long epochs do not restart that wait. It doubles with each move, up to 64 times, until 10 minutes pass without one.
A host begins at most one move a second, has at most two under way, and sends none to a host that is filling two copies.

A primary that no gateway reaches is replaced once a gateway reaches one of its replicas. If they reach none, but reach etcd, the standby moves after about 12 s, and on at intervals that double up to 17 minutes. A standby that a gateway cannot reach moves likewise. Neither moves while the copies differ.

A primary is starved while its input waits over 50 ms and its guest is denied a quarter of the time. It moves once that has held in four more seconds than not. The standby's host and a host with room must each have 1.25 idle cores, and twice as many as the primary's or half its stolen time. It stays if over a quarter of the rack's busy hosts are as short.

When four or more takeovers come together on a host, its events and changes of notaries wait for up to 3 s. Each host begins two repairs at a time. A repair for which replies wait takes no turn.
