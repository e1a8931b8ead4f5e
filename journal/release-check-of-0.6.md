# The release check of 0.6.0

The tester had written none of the code. All ran on three or six cores of one crowded machine, with each host's folder on a tmpfs of its own, so no figure here is a benchmark.
**Nothing was lost, and no answer was wrong.** Unless a row says otherwise, the new build was 84052eb3.

## What earlier releases stored

The samples in `tests/samples` are small, and were made at rest. So each release's own programs also wrote under load: a matcher at 5,000 requests a second, 3,000 values in `ccr-kv`, counters, and from 0.5.0 a server with a `main`.
A host was killed, and four seconds later all the others. The new build then opened the folders by the changelog's steps.

| Release | Stored | Opened by | Then |
|---|---|---|---|
| 0.3.2, 3858574c | Witnesses, bridges | `recover --all --hosts`, of a build with the fix of bug 6601 | Its guests cannot be upgraded |
| 0.4.0, 9460a18 | Also notes, last records and backups | The same command | Both guests were upgraded. Backups were restored with the old programs and with the new |
| 0.5.0, a28c0cb3 | Witnesses, notaries, stopgap logs, and encrypted archives and backups | Starting the daemons | The same, and the server was restarted. The archives went on, and restored to the last reply |
| 0.5.0, 59e814cd | The same | The same | The same |

Every counter and value was as confirmed, the traders logged on again and found each order, and `verify` passed.

Two samples were missing. `etcd-v3` has records of format 3, their copies for racks, and an address's claim. `archive-server-v2` has an address's log, a server's variables, and a trimmed journal, and so holds a later `ccr cp` to this release's digest.
No sample has a manifest from between two steps of a merge, or an `archived` file that is not empty.

## Upgrades under load

Five hosts and two gateways had two matchers, a store, a server with a `main` and an archiver. The manual's script ran as it is printed, with a stand-in for `ssh`.

| From | Archiver | The counters' longest wait | Result |
|---|---|---|---|
| 59e814cd | Upgraded first | 50 ms | Every connection was kept |
| 59e814cd | Upgraded last | 60 ms | The same |
| a28c0cb3 | Upgraded first | 40 ms | The same |

The guests were then upgraded, and two got an address. The archives had every reply, and no gap. In the last two runs they were restored to six moments, from before the first host to the end, and each count lay between what had been confirmed before and after it.

Four more runs took hosts and gateways back and forth between 59e814cd and the new build, in 149 reloads, deaths and freezes. Two of them had the fix of bug 6601, and also resized, upgraded and moved workloads by either release's command. The gap that one earlier upgrade had named did not show again.

What the runs showed of the manual:

- An `archive --all` of 0.5.0 passes over a workload that it cannot read, and `status --check` then gives 0. The manual had the archiver restarted last.
- An upgrade of the matcher from either build of 0.5.0 copies its heap. The changelog did not say so.

## A fresh clone, and the package

- `scripts/demo` and `scripts/demo --address` passed, both as root. The machine has no `sudo`.
- `apt` installed and purged the package, over a private overlay that hid the checkout. Seven hosts ran the unit's commands as the user `ccr`, with its four capabilities and read-only mounts. systemd itself did not run.
- Four matchers there took 25,000 requests a second each, with bursts, at port 878 of their addresses. A primary was killed, and another's host reloaded. Every answer was right, and the longest wait was 588 ms, with the client short of cores.
- Hosts of 59e814cd with no capability had their program replaced by `apt`, and were reloaded with the four. Clients waited 96 ms at most, and a workload then took an address.

## Read, and then tried

| Code | Suspicion | Found |
|---|---|---|
| A gateway's watch of its racks | It misses a deletion, or trusts a copy that 0.5.0 has left stale | Nothing. Names and ports were reused across racks by both releases, beside frozen gateways, compactions, and restores of etcd, also with 55 idle workloads |
| Resumed TLS sessions | They keep the old certificate, and fail a failover once it expires | etcd refused six handshakes, and the next ones had the new certificate. The pause was 84 ms |
| The packer of sorted lines | It reorders lines of two moments | An entry is one chunk, and a chunk has the lines of one moment |
| Errors' kinds | A failed check of a page loses its kind when it is wrapped | It is not wrapped on its way |
| Links' shares, the ration, a starved primary, host lists | | Only read. None decides what is released |

## After the last fixes

The changes to `src` from 84052eb3 to b1119856 were read. On ace1401a the upgrade from 59e814cd passed again, with waits of 100 ms at most while the script ran. So did a run back and forth, and the package's.

| Change | Tried | Found |
|---|---|---|
| A fill waits for its log (bug 6601) | 28 moves of a witness under heavy writes, 24 of them with the primary or all hosts killed near the fill's end | Every value was right |
| | A fill of 59e814cd whose log was cut below its blocks | The new host refuses it, and removes it a second later |
| | Folders of 0.4.0 and 59e814cd, from just after their own resize and upgrade | They open whole |
| A spinner saves up turns | One with a job of its own every 4 s | Replies waited 1.43 s once, where they had waited 30 ms |

**Not traced.** On six crowded cores, four matchers by address had waits of 2.8 and 3.1 s in two of five runs of ace1401a. Each came while a witness was filled after a death, and other replies went on meanwhile.
The other three runs stayed under 0.51 s, and four of 84052eb3 had 0.37 to 1.46 s. The crowd changed from run to run, so that shows no regression. Input is now parked later, so a client's own timer may back off further; that was not checked.
