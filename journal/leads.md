# Leads: suspicions that are not yet traced

None of these has been shown to lose a reply or to give a wrong one. Each goes once it has a cause, as a fix or as a numbered bug.

## Seen

| What | When | Guess |
|---|---|---|
| A share's state is wrong, also `protected` on a slow one | Six `small-share` and `enough-share` scenarios, on crowded cores. Each passed on freer ones | The cores, and not the link, held the guest |
| Pauses of 1 to 3.3 s | 26 black-box scenarios at idle priority, under a load of over 100. Each passed on freer cores | Waits for a core |
| A standby lags behind a shared link of 2 Mbit/s | One run of five of `short-shared-2mbit-2s`, and none of three before [reminders](contention.md) | They go by UDP, and a full link drops them |
| A host with two spare descriptors keeps one, and a command then times out with no reason | A quarter of the runs of [its test](test-review.md#a-host-with-few-descriptors), 14 at once | A link that opens late. Which one is not known |
| `apply` fails for many workloads | Twice, at a load of 100 to 200. The reasons were not kept | Its deadlines |
| `neighbours` uses 22% of its link | One run, with a tenth of the CPU stolen | Stolen time passes for a queue |
| No restore within 30 s | Once, in `test_a_witness_that_restored_on_its_own_host…`, at a load of 120 | [Four notaries would explain it](crowds.md#a-restore-that-never-came), but only if the fifth host was silent for the whole test |
| The black-box check "replicas are kept" fails | In one run of twelve of a link that collapses | An idle neighbour [sends no reminder](link-sharing.md#a-collapse-is-no-cut), or the way back is full too. The replica steps aside, and lags until [its backlog has crossed](bugs/bug-311-guest-outruns-a-laggard.md) |
| A witness's host keeps over 12 MiB after its load has ended | Once, in `test_a_witness_shrinks_after_its_merges` | A link's large queues, which are now returned. It was not reproduced |
| An archive names a gap, though no reply is missing | Once, in a rolling upgrade, while four hosts ran 0.5.0. No logs were kept | The first build of 0.5.0 keeps no prelude of a fill (bug 883), so entries without output can be missing. A prelude also ends with its host's process ([holes in an archive](archive-holes.md#what-is-left)) |
| `recover --as` refuses unless three hosts have room for a witness | While hosts were gone | It shares `create`'s check, which its dry run lacks |
| Six silent deaths at once, and no takeover in 60 s while they stayed down | Once, in `bench/rack --burst --in-bursts --fault silent:6` | Three of a workload's five notaries were among them, in a cluster of one rack |
| A wait of 10.6 s, and a needless failover | Once, in `bench/rack --guests 20 --burst --in-bursts --fault kill`, with 11% of the CPU stolen | Overload: its bursts with no death had a p99 of 1.6 s. No logs were kept |
| With split lines behind gateways the tick settles a third longer, for the same CPU | [Split lines](split-lines.md#behind-gateways) | |
| `status` blames "one callback" for input that waits | While a guest waited in mid-epoch for a second disk, which `status` also said | `WaitWatch` takes the blocked guest for busy |
| A needless failover, 20 s without an answer, and primaries' hosts that grow from 0.1 to 1.4 GiB; in another run a pause of 7.7 s | [Two soaks](soak.md) of two matchers on three crowded cores | Waits for a core. The growth is not traced |
| Waits of 2.8 and 3.1 s at an address, while a witness was filled after a death | Two runs of five of [the release check](release-check-of-0.6.md), on crowded cores | The cores, or [later parking](parking.md), which lets a client's timer back off |
| `protected` stands while the only third disk is stalled | `home-disk-stalled` | The test for a new witness's room counts bytes, and not whether the disk works |
| Through gateways, an undisturbed minute had a p99 of 182 ms, against 0.5.0's 131 and 150 | [One run](parking.md#whole-runs) | The tick's aim of 12% |
| A pause of 2.2 s for all twenty servers | Once, at a kill in a burst, with 13% of the CPU stolen | Overload, or [parking that is put off](parking.md). Six deaths in [a quiet soak](soak.md#twenty-matchers-for-060) cost 0.3 s at most |
| 420 hosts take 106 s to serve after a power cut, and etcd elects 48 times | [One run of four](host-lists.md#on-060), with 12% of the CPU stolen. The others took under 6 s | An overload of etcd that feeds itself |
| One guest's p99 by address is twice 0.5.0's through gateways | [Earlier figures](earlier-figures.md#the-rack-of-060-beside-050) | |
| A matcher's image grows by a third in an hour, ever more slowly | [The soak](soak.md) | Its history or its book, under the load's mix |
| A `create --from` that its host refuses midway says only that the link was reset | Heavy writes, a disk of twice the image | The host's log has the cause |
| Stretches of replies at 120 to 200 ms | ccr-kv with an address, 60 kB values, a disk of 230 MB, a crowded machine | Not traced; probably merges that slow the guest |
| In `neighbours` the matchers' p99 rises from 0.8 to 6.5 ms | One run at a fifth of the scale, on twelve cores | |
| One `create` of fifteen fails before its host hears of it | Once, seconds after [a fleet's first start](twenty-racks.md#the-rehearsals). The reason was not kept | |
| etcd takes 2 to 4.4 cores a member for 6 s after a power cut | [Twenty racks](twenty-racks.md) | Nearly all slow calls [read the racks nearby](host-lists.md) |
| Nothing is back 60 s after a power cut, and etcd elects all the while | Twice, with etcd and 105 hosts on three crowded cores. With three cores of its own, it took 2.6 s | |
| Fifty clients' GETs of 16 kB from Redis run half as fast by address as through a gateway | `bench/kv` | |

## Found by reading

- Two machines that mount one NFS export, or one iSCSI or NVMe-oF volume, count as two disks. They could tell by the mount's source, the target's name or a file with a nonce, and ccr does not look (bug 606).
- Queued datagrams, a gateway's buffers and a live connection's own output at an address have no checksums, so a bit that flips there is sent (bug 615).
- The doubt of a restore is in its first entry. If a witness's new boot is recorded and the primary dies before that witness has stored the entry, a second restore lacks the doubt (bug 13901).
- `ccr cp --follow` ends if it starts during an outage, so its service must restart it.
- `create --from` an archive decodes every reply, to skip the connections' changes (bug 2701). That has not been timed.
- A restored primary keeps up to 8 MiB of log until its first release, which is not booked against `--memory`.
- A request that exactly fills its ration's window can still cost a server with a `main` one hold of 250 ms (bug 6401).
- In a large fleet, a host that started under 46 s ago does not see a spare standby host beyond the next two racks, while those have room.
- Many `set --survive rack` at once choose from the same stale loads, and so herd witnesses.
- For a second after any late echo, a silent standby does not step aside, so its death can cost 500 ms.
- A stopgap file whose first batch was torn is reported as damaged until it is removed.
- A far witness that stays slow, but answers, is waited for, though the standby's disk could stand in.
- A host that `recover --hosts --force` left out no longer exposes a rollback when it returns.
- `recover --hosts` asks for a whole `--memory` of disk, and with `--all` counts the same room for every workload.
- A command that founds a cluster would keep an unattended `apply` from taking an emptied one for new (bug 616).
- A `set` that is killed while it takes back an overruled move leaves a copy off its named host, as a failover does. `apply` does not notice.
- `set --witness H` beside `drain H` fails rightly, but only after 25 tries of a second.
- `resize` of a workload that is deleted meanwhile says that it "may have been resized all the same".
- A restart with a larger `--memory` kills a running child, such as Redis's BGSAVE, and fails. Its message asks for a larger `--memory`.
- If a host dies while a copy ends, the message blames the program and suggests `signal TERM --force`.
- A failed `dlsym` in a copy's ending fails a restart even with force, though it is most often a probe.
- CMake's `INTERPROCEDURAL_OPTIMIZATION` fails to build a static library, since CMake takes `ccr-` for a toolchain's prefix. Setting `CMAKE_CXX_COMPILER_AR` and `CMAKE_CXX_COMPILER_RANLIB` gets round it.
- `-Wl,--exclude-libs,libstdc++.a` leaves a program without a guest.
- A `create` while the only other disk is away waits until it is back, but blames "no host has room for a witness", and `doctor` calls the cluster one of a single disk.
- If a witness's folder was moved to the other witness's disk, and its host cannot reach etcd, only the primary that named its restart knows. A successor counts two disks until that host is listed ([bug 7103](bugs/bug-7103-unlisted-host-counts-as-a-second-disk.md)).
- `verify` compares only memory, so a replica whose held output differs passes.
- A primary that was long cut off from its replicas, and goes on with no takeover, notices a gateway's death only 5 s later.
- A gateway that is over 256 MiB behind, and still takes output, paces the guest for everybody.
- A power cut between the check of a page that flipped on the primary and the witnesses' merge needs `recover --force`.
- While a host tries to move a starved primary, it does not update its entry in etcd, which can take seconds.

## Thinly tested

- `ccr-sim` does not model a standby's catch of packets (T8). No test repeats the overload of bug 731.
- What depends on a fleet of over 50, such as turns after a start and rarer polls, has only `bench/many-hosts`.
- The simulator has its own copy of a gateway's objection, so only the black box runs the real fix of [bug 382](bugs/bug-382-lost-forced-record.md).
- Nothing tests that a host opens a folder before deleting it, or that `recover` outwaits a restore that is refused.
- The simulator's guest never makes 16 MiB of output, so a slow gateway's held input meets no failover there.
- No cluster test has a real gateway object to a record without notaries. The outage's mark of bug 672 has not met hosts of 0.5.0.
- The fault "no descriptors" of `tests/record` was not run on this version: it needs `CAP_SYS_RESOURCE`.
- With `--tight`, `tests/record` restores no backup, since `create` refuses such a site.
- The mutation `restart-a-crashing-guest-at-once` takes minutes to fail, since the simulator's observer goes through all terms for each note.
- Bug 1268, and the race at the end of bug 1261, have no test.

## Since 0.6.0

- Bug 15101's stall can still follow an outage, or a failover of over 900 ms: a client that half-closes behind a costly batch then delays all others.
- Bug 11101's script failed once on shared cores: the address recovered from its burst, and then stalled again.
- A new cluster's first `create` called three running hosts absent once more, on crowded cores. It asks each host once, for 3 s.
- The matcher can lose reports other than fills when its history wraps. It says so in a News. Keeping them as it keeps fills has not been tried.
- After an outage, a close can still be overtaken if several clients of an address each have over 256 KiB waiting, or one has over 8 MiB at a gateway.
- If all witnesses are replaced at once, and the primary's host restarts before an archiver has read the entries before their logs, the archive gets a named gap.

### From model testers of the fixes

By reading, unless one says that it was seen. Those that could lose data or answer wrongly come first.

- `cp` over a given file that the program has open, and has not yet changed, needs no force. Later writes go to the unlinked file.
- `cp` out of a guest truncates its target first, and never syncs it.
- `ccr archive A B` runs on if B is refused, and `status --check` passes with no archive of it. A workload that is deleted within a second of its creation is not yet enlisted by `--all`.
- Hosts that were cloned with their `notary` file leave a workload one notary. Hosts' entries, drains and floors in etcd have no proof.
- `apply --upgrade` reads unsealed records, so it might give a forged one a proof.
- A failed `delete` resumes its workload without looking for a claim. A stale host can erase the claim of an archive that was begun anew at an old URL.
- An heir that fails after its term has begun shares its publisher with the old copy, which might send its unreleased datagrams.
- A clock step could make containers on one disk count as two.
- A restart does not see a load that resumes from an event loop or a long sleep, once the program listens and has read a file. Seen: memcached with `-e` restarts with no keys, since it saves only on USR1.
- A restart whose new program listens on another inner port is `protected`, and closes every client.
- Seen once: a banned client got in by the conntrack entry of its recalled SYN. Seen: conntrack zones hang a local client.
- Just after a power cut, two forged ACKs for a silent peer halt an address, since no sequence number is checked.
- With one secret, a forced take-over from a copy of an archive halts production.
- An interrupted `recover --force` may leave `protected` standing, though no swap can be sealed.
- A first record with no proof and no signature cannot be cleared. A deleted workload that a restored etcd lists stays until `ccr delete ID`.
- Seen: SIGTERM or `--take-over` of the primary's host drops a backlog of datagrams, with an event.
- Seen: a client that resets and reconnects at once from the same port sometimes waits 1 s.
- Seen: a thread that reads a peer's answer, unlocks a mutex and sleeps keeps a client that waited for that mutex waiting too.
- A server's loose ends are kept for 256 threads and 256 clients. More are dropped with no event.
- The audit does not read a filled gap. Eight stalled readers may take all of a host's slots for the read-only secret.
- `bench/harness/counting.py` counts a connection as dropped after 2 s with no answer, which probably explains `test_set`'s one failure.
- Any follower's room sets the clients' limits, even a recruit's on trial or a witness's that is leaving. So a move to a tight host may reset clients that have over 8 MiB unread.
- At an address, a reply beyond 1.25 times the bound on stored output may reset a client that reads as fast as a slow link allows. It did not show on a quick link.
- Seen: with slow readers at an address, a bystander waited 1.4 to 2.3 s. Once, with 900 MB offered and a witness killed, the primary was replaced. Much CPU was stolen.
- Seen: `Failover.NoPeerNeedsItsTimerUnlessTheMachineHasDied` fails on starved cores, so a successor may leave a peer to its timer there.
- Seen: on noisy machines a rack begins 20 to 50 fills for late replicas within minutes, and gives up most. With its standby's host and the spare both slow, standbys go to and fro.
- Seen: three starved primaries passed to their standby within 0.3 s, though one spare was left. Two then went to hosts that had a primary.
