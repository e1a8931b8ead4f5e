# What 0.6.0 promises, and what checks it

A model that had written none of the code listed these from the brief and the manual, and ran [the black box](../tests/blackbox/README.md) against them.
The list has only what is new or changed since the first build of 0.5.0. [That version's promises](promises-of-0.5.md) still apply.
Names in `code` are scenarios. **None** means that no record of this check looked at it, though the authors' tests may.

## The brief, at an address

| | Promise | Record |
|---|---|---|
| 1 | No reply is lost, and each byte arrives once, with no gateway to remember any | The judge, in every scenario by address |
| 2 | A guest resumes only from a whole epoch | The judge's hashes, and `verify` |
| 3 | One host's output reaches clients, though a deposed primary can still talk to them | `lose-primary`, `primary-cut-from-replicas`, `live-primary-is-deposed-*`, `deaf-*`, `chaos-*` |
| 4 | A short link makes replies late, never wrong | `slow-switchover-*`, `slow-drain-*`, `during-resync-*` |
| 5 | `protected` means that replies flow, and that every replica is there | The judge. **Broken for 500 ms after each outage:** bug 7502, now fixed |
| 6 | Any one machine's death costs under a second, on the same connection | `lose-*`, `blips-*`, `primary-dies-as-soon-as-protected` |

## Addresses

| | Promise | Record |
|---|---|---|
| 7 | A connection outlasts a power cut of every host, double faults and a lost etcd. Only a forced recovery resets it | `power-*`, `lose-both-*`, `second-fault-*`, `all-at-once-*`, `etcd-*`, `forced-*` |
| 8 | It outlasts switchovers, drains, moves, upgrades and resizes, and faults amid them | `switchover`, `killed-during-*`, `upgrade-hosts-*`, `lost-during-*`, `medley-*` |
| 9 | A backup of it can be restored behind gateways | `lost-during-backup-*`, `archive-*` |
| 10 | After an outage the guest first hears who has left | None: these clients never leave. The wait itself ran in each power cut |
| 11 | `set --address` keeps the state. IPv6, routers, dials, SYN floods, a lost carrier and the bounds are as described | None |

## Racks, datagrams, files and ports

| | Promise | Record |
|---|---|---|
| 12 | With `--survive rack`, no reply leaves before another rack has it | `rack-is-cut-off-and-burns-*`, `rack-burns-after-*` |
| 13 | A lost rack's workload comes back elsewhere by itself, and returns with its rack | `rack-is-*`. It returns only from a host that lacks a role, which the manual now says |
| 14 | The loss of a witness's rack costs under a second | `rack-of-a-witness-is-lost` |
| 15 | No datagram tells of state that could be lost, and a restored workload publishes nothing | The judge, in every scenario with `--publish` |
| 16 | Datagrams leave in order, and a failover drops only those of the last few epochs. Multicast works | None |
| 17 | `cp --follow --trim` frees only bytes that its file has synced, and goes on through failovers and its own death | `journal-is-followed-without-*` |
| 18 | It refuses a local file that differs, a second trimmer, and a file that is not only appended to | None |
| 19 | `cp` into a guest replaces a file in one step, and the replicas have it when it returns | `lost-during-cp-*` |
| 20 | `set --port` replaces the list and keeps open connections, also those of a port that closes | `lost-during-set-port-*` |
| 21 | `status` counts the deaths that a rack has room for. Standbys evict others. No rack has over two notaries | None, but that `rack-is-*` needs the last |

## Changed promises

| | Promise | Record |
|---|---|---|
| 22 | Every reply is on two disks, with no exception. With fewer that work, none comes, and they resume with a second | `stopgap-*`, `disks-fail-*`, `every-disk-full`, `second-disk-returns`, `power-fails-slowly-*` |
| 23 | `protected` means that any one host may die, and so needs room for a new witness | `primary-dies-after-losing-*`, `stopgap-*` |
| 24 | Force first stops the old history, whatever becomes of etcd | `forced-record-is-*`, `forced-recovery-keeps-*` |
| 25 | Force loses no more than its dry run said | None |
| 26 | Hosts that share a disk count as one | None: each host here has a disk of its own |
| 27 | An archive's lag is a true bound, and a hand-over loses nothing | `archive-*`, `medley-*`. **An archiver that started in a power cut exited:** bug 7501, now fixed |
| 28 | Only one site wins a take-over, and a store that is not atomic is refused | None |
| 29 | 0.5.0 is upgraded one daemon at a time. What 0.4.0 stored opens after a stop | `upgrade-*`, `mixed-versions-*`, `a-bridge-*`, `etcd-is-copied-back-*` |
| 30 | A restart or `signal TERM` fails, and the old program serves on, if its save may have failed | None |
| 31 | A guest runs the same code as its program, or is refused. `--env`, time zones and spinning threads work | None |
| 32 | The matcher keeps time priority, is closed by default, and refuses what it would not honour | None. `trader-misses-fills` checks only its fills |
| 33 | Of two commands that contradict each other, one fails | None |
| 34 | A witness runs in three times its compressed image plus 512 MiB. A host's `--memory` counts all that it holds | None |
