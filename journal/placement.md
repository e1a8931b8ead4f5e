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
