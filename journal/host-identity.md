# Hosts that change their name or address

## The problem

A witness or a bridge took its host's name and address from its manifest, and others took them from the record. Both were fixed when the
copy was made. On 0.3.2, with three hosts:

| After all hosts stop | Result |
|---|---|
| The witness's host starts under a new name | A primary in the same process counts the witness as a second host, and releases replies that one host holds |
| It starts at a new address | Nothing finds the witness. The workload stays `down`, and `ccr recover` waits |
| A host starts at a new address within 5 s | It exits, since etcd still lists its name |

Primaries and standbys end with their process, so only copies on disk can move.

## Options

| Option | Why not |
|---|---|
| Store the name in the data folder, and refuse another | It forbids a rename, and does nothing for addresses |
| A random host id in the folder and in each member, with addresses read from `hosts/` | Every dialer needs a cache of addresses, or a failover waits for etcd. Old records have no id, and a 0.3.2 host drops it from any record that it swaps or saves, which then looks like a fork (R11). A 0.3.2 peer would never find a moved host. A cloned machine image would share the id |
| Correct the member in the swap that restores from it | A bridge must find its lapsed witness before any such swap |
| **The copy swaps its new place into the record, and takes no part until then** | Chosen |

A folder already has an identity: the random ids of its copies. The record is already where everyone looks a copy up. So nothing new is
stored or sent, a 0.3.2 host or gateway follows a move, and a failover looks up nothing more. A copy that has not moved pays a few comparisons for each message.

Names in `--primary`, `--standby`, `--witness` and `ccr drain` stay names. They say what an operator wants of whichever machine has that name.

## Who may move

A moved folder cannot be told from a stale copy of one, so a copy first asks for 1.5 s. That falls within the 4 s that a restarted copy waits anyway:
with every host moved, a `ccr-kv` workload was created, stopped and `protected` again in 5.1 s.

| Who answers | The copy | Because |
|---|---|---|
| The same copy id, at the recorded address | Stays out for good | It is a duplicate |
| The primary | Waits | The primary drops it and fills a new witness. A stale witness must not enter a live record |
| Not its bridge, if it is a lapsed witness | Waits | A frozen primary of 0.3.2 would not know the changed bridge for its own, and would discard it |

A primary keeps the names that it began with, and may share a process with the renamed witness. So a moved witness never answers the primary of
the term in which it moved. That rule needs nothing of the primary, and so holds for one of 0.3.2 too.

A stale copy that starts while the original and the primary are both down does move, and is then a rolled-back disk (R8): the workload halts. At first
`ccr recover --force` then chose the stale history for its later term, even with the original back. Now it takes the original, if that has the longest log.

## The name's lease

Waiting for the old entry to expire would hide the host from `ccr recover --force` for 5 s, which might then choose an older copy. So a starting host asks
the listed address, and takes the name unless that answers to it. A frozen namesake loses its name that way, as it would 5 s later. Two processes under one
name count as one host, which is the safe side.
