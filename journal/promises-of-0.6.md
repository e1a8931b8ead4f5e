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
| 4 | A short link makes replies late, never wrong | `narrow-link-*`, `short-alone-*`, `short-and-lost-*`, `slow-drain-*` |
| 5 | `protected` means that replies flow, and that every replica is there | The judge. **Broken for 500 ms after each outage:** bug 7502, now fixed |
| 6 | Any one machine's death costs under a second, on the same connection | `lose-*`, `blips-*`, `primary-dies-as-soon-as-protected`. **Broken behind a full link:** bug 7503 |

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

## The runs

No record shows a lost reply, a wrong answer, or a datagram of a lost state. The exception is the scenario that forces a loss on purpose, where the judge saw it each time.
A build that sent datagrams before their release was caught, by 18 of them in `lose-primary`.

The first runs shared eight cores among up to eight clusters. The last had twenty on 32 cores, and eight for the timed scenarios. Runs by address had `--publish`, but for the last row.

| Commit | Clients came | Scenarios | Passed | Replies |
|---|---|---|---|---|
| 84052eb3 | Through gateways | All 361 that there were, with a28c0cb3 and 0.4.0 as the old releases | 351 | 4.9 million |
| 84052eb3 | By address | 208 | 203 | 3.8 million |
| Its tree, with the `ccr` of 707bfa69 or of b1119856 | By address | 28, mostly of short links and stopgap logs | 27 | 0.5 million |
| The same | Through gateways | 7 with `--publish`, and 4 upgrades from 59e814cd | 10 | 0.3 million |
| **681b2020,** after the last fixes | Through gateways | The 8 that had failed on time | 7 | 0.1 million |
| **681b2020** | Through gateways, with `--publish` | 189 of 383, those for promises 1 to 3 first | 188 | 3.3 million |
| **681b2020** | By address | 191 | 188 | 3.6 million |
| **681b2020** | By address | `upgrade-hosts-drained`, from itself | 1 | 51,000 |

In the last runs, the longest wait where a second is promised was 0.93 s by address and 0.56 s through gateways. Both were for a primary that hears nothing.

**Not run on 681b2020:** nearly all scenarios of short links, stalls, clocks, renamed hosts, memory that rots, faults in backups and restores, and 0.4.0's disks. Of the upgrades from 59e814cd, one ran.
136 scenarios have never run by address. Some of those are about gateways or old releases.

## The failures

| Scenario | Where | Cause |
|---|---|---|
| `power-fails-in-a-takeover-*` | By address, 84052eb3 | [Bug 7502](bugs/bug-7502-protected-while-the-guest-waits.md). They pass on 681b2020 |
| `medley-of-a-server-5` | Both ways, and after a first fix | [Bug 7501](bugs/bug-7501-archiver-exits-in-a-power-cut.md). It passes on 681b2020 |
| `full-and-lost-standby-primary` | By address, five times of five | [Bug 7503](bugs/bug-7503-long-turns-at-an-address.md), **open:** it breaks promise 6 |
| `short-shared-2mbit-5ms` | 84052eb3 and 681b2020 | Bug 47, **open.** A connection heard nothing for 5.2 s, and on the quiet machine for 6.5 |
| `medley-of-a-server-3` | By address, 681b2020 | **A limit of the archive.** Power failed just after a resize, so its first base was of 9 s later. `--until` refused a time between, and named the moments on each side. The trail was whole, and later moments were restored |
| `home-disk-full` | Both ways, 681b2020 | **Its demand is stale, and has not been replaced.** The witness moved, but two disks with room are no longer `protected` (bug 6306). It should wait for the reason `a third disk has room` |
| `disks-fail-one-by-one-stalled` | 84052eb3, twice | It wanted a new witness recorded beside one working disk, which rule W6 forbids. It now demands that no reply comes, and `second-disk-returns` that they resume |
| `guest-misbehaves`, `short-again-and-again-1`, two of `small-share-*`, three of `enough-share-*` | 84052eb3 | Probably the cores, which were full: all seven passed with four cores each, on 681b2020. `pauses.txt` shows no stall of the machine, so that is not proven |
| `upgrade-hosts-drained` | By address, 681b2020 | The check's own mistake. It began with 84052eb3, whose records had a field that was dropped before the release |
| `rack-is-frozen`, `journal-is-followed-without-all` | Their first runs | The new scenarios were wrong. One allowed 30 s for a move back whose wait had doubled twice. The other started its follower amid the outage |

`home-disk-stalled` passed, which may itself be a fault: the state was `protected` while the only third disk was stalled, though a full one ends that. No host was then lost, so the effect was not seen.
