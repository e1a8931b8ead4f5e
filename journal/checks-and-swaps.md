# A command's check is part of its swap

**The problem.** `set --standby host4` and `set --witness host4`, run at once, both exited with 0 and named host4 twice, in two runs of two. `resize`, `upgrade` and `set` then refused that record.

**The cause.** `set` checked once, at its start. While copies move, the record names no host, so the other command's check passed for the whole fill. The last swap then applied the change to whatever record it found.

## Options

| Option | Why not |
|---|---|
| A lock for each workload | It needs a lease, so a timeout, and one command that hangs would bar the others. |
| Fail if the record has changed since the check | Every move and each minute's floor changes it. |
| Record the wanted hosts before the move | `apply` would take a change that was cut short for done. |
| **One function gives the next record, or a refusal** | Chosen. `with_change` serves the dry run and each try of each swap, so no check can be left out of one. |

Room is not checked there, since the listing is stale by nature and the hosts decide that themselves.

## Every command

| Command | What binds its check | Found |
|---|---|---|
| `set`, `apply`'s changes | `with_change` | The names, a dispute, a waiver of CPU features and whether copies must move were all judged before the swap. The last swap also wrote the other settings again, over a later command's. |
| `set`'s and `rebalance`'s moves | The primary checks each request | They went on against hosts that another command had named meanwhile. Now they stop. |
| `drain` | Nothing: the mark is a key of its own | It called a host drained though `--undo` had run meanwhile. It now reads the mark again, last of all. |
| `upgrade`, `resize` | The primary compares the settings, and any later change raises `successions_barred` | |
| `create` | One transaction tests the name, ports, tombstone and drain | |
| `delete`, the undoing of `create` | They remove only the revision that they checked | |
| `switchover` | The primary checks, and the request says whether a dispute was known | |
| `archive`'s hand-over, take-back and forget | Their checks are in the edit of `change_record` | |
| `recover` | It swaps the revision that it planned from | It sets a rival aside whatever that one's revision, but keeps its copies. |

## A move that lands late

A tester ran `set --standby host2`, and 100 ms later `set --standby host1`, where the standby still was. The second exited with 0, and the first gave way and failed. But its request stood, so the standby ended on host2 while the record named host1, and a host with all three roles moves nothing back.

The primary could drop a recruit when the names change. That needs the names in each request, since a plan passes through places that nobody has named, and hosts of 0.5.0 would ignore them. So the command that gives way sees its last move through, and then brings the copies to the new names. Only if it is killed meanwhile do they stay elsewhere, as after a failover.

`drain` also failed if a workload was deleted while it moved. It now goes on.

A record that names a host twice does no harm: one of the two copies stays elsewhere. So only a command that names hosts refuses it now.
