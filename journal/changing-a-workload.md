# Changing a workload while it runs

In 0.4.0 a workload's hosts, limits and epochs were fixed for life, and a new host stayed empty. Changing `--hang-limit` meant a backup, a delete and a restore, which resets every client.

## How a setting reaches the copies

Each copy is made with a `Spec`, and a witness stores that on its disk.

| Way | Costs | Verdict |
|---|---|---|
| A succession, as for `resize` | Nothing new to get right. But every witness is filled again, the disks need room for a second image, and it cannot work while the workload is down | Rejected on paper: waiving a CPU feature is needed just when nothing runs |
| A request to the primary, which swaps | A new request, and it too needs a primary | Rejected |
| The command swaps the record, and copies read it there | One swap. Every place that hands a copy's `Spec` on must prefer the record's | Chosen |

Those places were placement, the restore, the upgrade, backups, forced recovery and `verify`. The record's `Spec` counts only if it describes the same image, since a copy may be from the other side of an upgrade.
An upgrade ends by writing the `Spec` with which it began. So `set` refuses during one, and its swap also bars one that began in the same moment.

Ports could not change at first. They are keys in etcd, listeners that a gateway's take-over counted, and a part of the guest's own state.
Now `set --port` claims the new keys, swaps, waits for the gateways, and frees the old keys last, so no gateway leads another workload's clients here. `delete` frees any that a command which was cut short has left.
The result is always a list of mappings, which each connection brings along. So the guest's own idea of a lone port never counts again.

## Naming hosts

Writing the new names first and then moving has a flaw: if the command is cut short, `ccr apply` finds no difference, and a primary never returns to a named host by itself.
Moving first has another: the host moves a replica back to the old name after 3 to 6 s. So the names are cleared, the copies move, and then the names are written.

A primary moves only by way of its standby. In a rack with one standby host, that is two fills: a standby on the target, and after the switchover another on the standby host. The workload is `unprotected` during the second.
Two standbys at once would close that gap, but a record has one. With four hosts, every placement is at most seven moves from any other, which `MovePlan` tries in full.

## Rebalancing

It evens out primaries, then standbys, then witnesses, each by moving from the fullest host to the emptiest until they differ by one. A copy may push aside only one of a later role, so it ends, and a second run moves nothing.
In 200 random fleets, primaries end within one of each other, and the other roles within two: the emptier host may hold the primary of every workload that could move.

It counts copies. Weighing them by memory would suit unequal workloads better, but the scarce thing for a primary is CPU, which changes by the minute. It is a command and no loop in the hosts, since moving a primary costs protection, and an operator should choose when.
