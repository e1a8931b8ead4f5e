# The journal

Each entry records one decision: the problem, the options with their measurements, and what failed. An entry speaks of the version of its time, and
[the manual](../README.md#documentation) of today's. Before 0.4.0, "plain stores" meant stores that were tracked by page faults.

## The design

- [remus](remus.md): What ccr takes from Remus and its compression
- [why-a-witness](why-a-witness.md): Why there is a third copy, on disk
- [notaries](notaries.md): Why a record counts only once a quorum of hosts has it
- [two-witnesses](two-witnesses.md): A second whole witness, notes and floors, in place of the bridge
- [stopgap-logs](stopgap-logs.md): Two disks while a witness is missing, by a log that no record names
- [lagging](lagging.md): A late replica catches up from a log
- [quick-lagging](quick-lagging.md): Finding a replica late in 10 ms without false alarms, and leaving a slow standby
- [contention](contention.md): When a late replica has an excuse, and which rules of 0.4.0 must stay
- [home-witness](home-witness.md): What the second witness costs, and feeding it in-process
- [cost-of-two-witnesses](cost-of-two-witnesses.md): What notaries and a second witness cost a rack
- [notary-store](notary-store.md): A notary's file
- [control-link](control-link.md): One link to each notary's host
- [reference-state](reference-state.md): Pre-images in place of a cache
- [fencing](fencing.md): Keeping an old primary from releasing output
- [placement](placement.md): Placement and recovery without a coordinator
- [resync](resync.md): Resyncs, the standby's image, and digests
- [fill-cost](fill-cost.md): A standby's blocks go as changed words, and what fills and backups cost a neighbour
- [old-images](old-images.md): An old primary's or an old daemon's image comes back as a recruit
- [records](records.md): One encrypted record for a frame, and a pool of touched buffers
- [transport](transport.md): epoll and OpenSSL, used directly. **Replaced in part:** TLS's records, by [records](records.md)
- [matcher](matcher.md): The matcher's design
- [address](address.md): How an address's connections join entries and checkpoints, and how the primary's loop serves them
- [address-tcp](address-tcp.md): TCP that another host can continue: the filter, FINs, floods, and BBR's sleep after a takeover
- [recall](recall.md): Handing a successor the input that was not committed, and the pause at an address
- [racks](racks.md): Notaries over racks, and `--survive rack`
- [readiness](readiness.md): Readiness asks what a failover asks
- [eviction](eviction.md): Evicting a standby for a workload that is down
- [memory-account](memory-account.md): One account of a host's memory
- [a-gate-that-fails-closed](a-gate-that-fails-closed.md): Inner numbers, a door for the firewall, and a test of the filters
- [whose-segment](whose-segment.md): Tying segments and recalls to a connection
- [windows-from-one-budget](windows-from-one-budget.md): Back-pressure at an address

## The speed of a reply

- [roofline](roofline.md): What limits the reply path, in each setting
- [polling](polling.md): Polling, rationed by spare cores
- [tick](tick.md): One tick for all gateways
- [latency](latency.md): Where a reply's time goes
- [witness-disk](witness-disk.md): The witness's log and disk. **Replaced in part:** its merges, by [merge-cost](merge-cost.md)
- [witness-submission](witness-submission.md): Who makes the witness's write
- [merge-cost](merge-cost.md): What a witness writes, when it merges, and pages that stay in the log
- [the-burst-again](the-burst-again.md): The rack with two witnesses, and what pacing could and could not gain
- [burst-priority](burst-priority.md): Where a burst's late requests wait, a boost by age, and a disk that is a little too slow
- [one-disk](one-disk.md): A shared disk's 10,000 appends a second, and the write to try next
- [load-client](load-client.md): The load client's own cost
- [edge](edge.md): The load client and the gateway in a burst
- [fewer-packets](fewer-packets.md): A burst's cores by role, and why shut windows, slices and other boosts did not move its p99
- [the-bad-minute](the-bad-minute.md): Why one long run in two or three is far slower
- [parking](parking.md): Parked input, why the rack was `holding`, and the tick's aim
- [stalls-and-shares](stalls-and-shares.md): A stall is no narrow link
- [replaying-lines](replaying-lines.md): Restores and verifies that keep lines as lines
- [storage-in-the-simulator](storage-in-the-simulator.md): The shipped logs in the simulator
- [soak](soak.md): Long runs on disks that are as small as the manual allows
- [where-the-time-goes](where-the-time-goes.md): Each stage of a reply beside its limit, on separate machines and on one
- [rhythm](rhythm.md): When a primary reads its address, the burst's roofline, and which mechanisms for a crowded machine stay
- [cost-of-the-fixes](cost-of-the-fixes.md): The rack, before and after 0.7.0's fixes of losses
- [the-racks-tail](the-racks-tail.md): One rack on separate machines, with a starved host, a slow disk and too much load
- [a-requests-cost](a-requests-cost.md): A request's cost to its primary, beside bare sockets and io_uring
- [overlapping-writes](overlapping-writes.md): Two writes in flight in a log, which gained nothing on a real disk
- [two-of-three](two-of-three.md): Releasing on two disks of three, and the promise that it breaks
- [pricing-input](pricing-input.md): Sharing a guest's time by what input costs
- [output-in-pieces](output-in-pieces.md): Output that is kept once, and delivered a bounded amount in each turn
- [overload-sweep](overload-sweep.md): The offered load, swept past each limit
- [speed-of-0.7](speed-of-0.7.md): Each of 0.7.0's targets for speed, beside 0.6.0

## Stores and bytes

- [write-tracking](write-tracking.md): Finding what a guest wrote. **Replaced in part:** page faults for compiled code, by [instrumented-stores](instrumented-stores.md)
- [instrumented-stores](instrumented-stores.md): The compiler's pass
- [lines](lines.md): A flat log of lines, replies that quote it, and the standby's batches
- [packed-words](packed-words.md): A cheap coder for every flat entry, and each of the burst's changes timed with twenty guests
- [corked-epochs](corked-epochs.md): Epochs that reach the host together, and the burst's roofline
- [lone-request](lone-request.md): Where a request's time goes when cores are spare, and the disk's roofline
- [dense-guests](dense-guests.md): What a dirty byte costs, and pages packed by their fields
- [library-code](library-code.md): Library code that takes no page faults
- [huge-pages](huge-pages.md): Huge pages, and the guest's CPU
- [burst-scheduling](burst-scheduling.md): A burst's first moments, and who gets the cores
- [codec](codec.md): The codec
- [bytes](bytes.md): What a byte costs between the guest and its replicas. **Replaced in part:** patches on a link with room, by [lines](lines.md)
- [cheaper-bytes](cheaper-bytes.md): A faster cipher, and what else the hosts spend in a burst. **Replaced in part:** TLS's records, by [records](records.md)
- [split-lines](split-lines.md): Full lines apart from partial ones, and text as edits
- [rack-bytes](rack-bytes.md): What a rack writes to its disks
- [cost-of-a-line](cost-of-a-line.md): Where a line's time goes from store to standby, and why dense guests miss their target

## Slow or dead

- [failure-detection](failure-detection.md): Heartbeats and timeouts. **Replaced in part:** its 500 ms for a replica, by [quick-lagging](quick-lagging.md)
- [link-sharing](link-sharing.md): Sharing the standby's link
- [full-link](full-link.md): Telling a full link from a cut
- [slow-link](slow-link.md): When a short link is not `protected`
- [takeovers](takeovers.md): Who takes over, and what share each gets
- [liveness](liveness.md): A simulator with a link, one rule for slow or dead, and why the timeouts stay. **Replaced in part:** dropping a replica that stalls, by [lagging](lagging.md)
- [failover-timeline](failover-timeline.md): Where a failover's time goes, and one swap in place of two
- [knocks](knocks.md): Telling a silent host from a late thread
- [failover-paths](failover-paths.md): Proving the paths that only a failover uses
- [dismissal](dismissal.md): Dismissing a predecessor's filter, in place of outwaiting its lease
- [late-replicas](late-replicas.md): Replacing a replica that stays late, and leaving a host whose CPU is stolen

## Keeping data

- [room-for-the-checkpoint](room-for-the-checkpoint.md): Booking clients' output and connections on every replica's host
- [two-disks](two-disks.md): Two disks with no excuse, and one rule for deleting
- [one-plan-and-a-fence](one-plan-and-a-fence.md): A recovery keeps to its dry run, and force fences first
- [archive-health](archive-health.md): An archive's health is read from its store
- [one-protocol](one-protocol.md): No reply under a record without notaries
- [hand-over-marks](hand-over-marks.md): When a hand-over's mark can be trusted
- [disk-budget](disk-budget.md): One budget for each disk
- [matcher-bounds](matcher-bounds.md): Each trader's share of the matcher
- [deleting](deleting.md): What may be deleted
- [recovery-with-notaries](recovery-with-notaries.md): Plain and forced recovery by the notaries' word
- [upgrading-from-0.4](upgrading-from-0.4.md): One guard for records without notaries
- [host-identity](host-identity.md): Hosts that change their name or address
- [backups](backups.md): Backups
- [archive](archive.md): Whom an archiver follows, how its objects are chained, and how a site is handed over
- [restore-speed](restore-speed.md): Restores and backups at the disk's rate
- [shared-disks](shared-disks.md): Counting disks, not hosts, and what a host remembers of them
- [where-no-fix-exists](where-no-fix-exists.md): Six arguments that a bug cannot be closed, and the attempts to refute them
- [disks-own-word](disks-own-word.md): A host tells its own disks and rack
- [datagrams-are-output](datagrams-are-output.md): Datagrams through crashes and changes of term
- [archive-holes](archive-holes.md): An archive fills or names what it lacks
- [claims-on-hosts](claims-on-hosts.md): Another site's claim, kept on each host's disk

## etcd

- [etcd-client](etcd-client.md): Talking to etcd
- [etcd-load](etcd-load.md): What each call costs etcd, and why a standby tests it only for a report
- [gateway-watch](gateway-watch.md): How a gateway finds the primary
- [stray-etcd](stray-etcd.md): An etcd that answers, and is no use
- [reading-events](reading-events.md): Reading one workload's events
- [host-lists](host-lists.md): What a large fleet reads from etcd
- [proof-of-the-secret](proof-of-the-secret.md): A record proves that its author had the secret
- [claims-follow-the-record](claims-follow-the-record.md): Ports, addresses and drains follow the sealed record
- [whose-port-it-is](whose-port-it-is.md): Each connection carries the port that was dialled

## Guests, clients and operators

- [confinement](confinement.md): All of a guest's state is in its image, and the host checks that
- [dying-servers](dying-servers.md): A server that is dying is not committed
- [unchanged-servers](unchanged-servers.md): Servers with a main
- [one-file](one-file.md): One file that is a program and a guest
- [stream-events](stream-events.md): Windows, half-close, dials, and restarting a program
- [preemption](preemption.md): Preempting a thread that spins
- [fork](fork.md): A child that copies the image while its parent runs, and is run again after a failover
- [upgrade](upgrade.md): Upgrading a workload's program. **Replaced in part:** copying every heap, by [upgrade-in-place](upgrade-in-place.md)
- [upgrade-in-place](upgrade-in-place.md): Keeping the heap through an upgrade or a resize
- [guest-bugs](guest-bugs.md): After a guest's bug
- [running-out](running-out.md): A full heap, and a host that runs out
- [clock](clock.md): The guest's clock
- [client-addresses](client-addresses.md): Where a client's address is kept
- [greedy-clients](greedy-clients.md): Greedy clients
- [gateway-handover](gateway-handover.md): Replacing a gateway's process
- [visible-waiting](visible-waiting.md): Showing how long input waits
- [monitoring](monitoring.md): Alerting on a workload that nobody reports
- [changing-a-workload](changing-a-workload.md): How `ccr set` reaches running copies, and how `ccr rebalance` chooses
- [read-only-access](read-only-access.md): Why a host looks at the cluster for a reader
- [operators-run](operators-run.md): A rack that was run from the manual alone, and what stopped it
- [matcher-door](matcher-door.md): Password hashes, floods of logons, and cancelling on a disconnect
- [time-priority](time-priority.md): No request of the matcher waits for another session's work
- [checks-and-swaps](checks-and-swaps.md): A command's check is part of its swap, and an audit of all
- [linking-as-the-loader-does](linking-as-the-loader-does.md): Making a static guest choose the code that the loader would, or refusing it
- [environment](environment.md): A program's variables and time zones
- [spinning](spinning.md): Threads that spin
- [publishing](publishing.md): Datagrams that wait for their release
- [trimming](trimming.md): `cp --follow --trim`, and `cp` into a guest
- [one-deadline](one-deadline.md): A request's deadline has no memory
- [when-a-start-ends](when-a-start-ends.md): When a restart's new program has started

## Decisions that were replaced

| Entry | Was | Replaced by |
|---|---|---|
| [power-loss](power-loss.md) | A bridge on the primary's disk, for power that goes host by host | [two-witnesses](two-witnesses.md), [stopgap-logs](stopgap-logs.md) |
| [any-disk](any-disk.md) | A mirror on any disk, so that no reply goes without one | [two-witnesses](two-witnesses.md), [stopgap-logs](stopgap-logs.md). Its rule stays |
| [restored-etcd](restored-etcd.md) | Hosts that notice when etcd goes back | [notaries](notaries.md) |
| [stored-copies](stored-copies.md) | Others vouch for a disk that may have been rolled back | [two-witnesses](two-witnesses.md). Its scrubbing stays |
| [forced-recovery](forced-recovery.md) | What a forced recovery takes, and what it leaves | [recovery-with-notaries](recovery-with-notaries.md). It still keeps what it could not see |
| [baseline](baseline.md) | The first version that ran a rack | All of [The speed of a reply](#the-speed-of-a-reply) |

## Checks and earlier figures

- [record-of-0.5](record-of-0.5.md): What clients of 0.5.0 sent and got, checked against the promises
- [simulator](simulator.md): The simulator, and the bugs that it found
- [fault-runs](fault-runs.md): Faults on real processes
- [independent-check](independent-check.md): The black-box check of the promises
- [release-check-of-0.6](release-check-of-0.6.md): Stored formats, the rolling upgrade and the package, tried independently
- [promises-of-0.6](promises-of-0.6.md): What 0.6.0 newly promises, and the black box's runs, by address too
- [promises-of-0.5](promises-of-0.5.md): Each promise of 0.5.0, and what checks it
- [faults-at-the-features](faults-at-the-features.md): Independent faults at upgrades, backups, the archive, `fork` and `set`, and which parser has which fuzzer
- [reading-the-core](reading-the-core.md): An independent reading of the core
- [old-bugs-on-0.6](old-bugs-on-0.6.md): The scripts of 281 earlier bugs on this release, and the last record, storm and soaks
- [a-new-user](a-new-user.md): A model protects an order server by the manual alone
- [test-review](test-review.md): Reviews of changed tests, and of the fault handler
- [leads](leads.md): Suspicions that are not yet traced
- [ci](ci.md): Tests that failed on a busy machine, and the time of `.ci/run`
- [conformance](conformance.md): The code against the documents of etcd, Linux and FIX
- [scale](scale.md): What scale taught
- [crowds](crowds.md): Hundreds of workloads when hosts or etcd fail, and the question for separate machines
- [resting](resting.md): How idle workloads sleep while their processes beat for them
- [rack-on-separate-machines](rack-on-separate-machines.md): Notaries, lagging and compression on a real rack, and why a starved primary moves
- [twenty-racks](twenty-racks.md): 400 matchers on 500 machines, and what stolen CPU did to them
- [separate-machines](separate-machines.md): Runs on separate machines
- [noisy-links](noisy-links.md): A noisy link is not a full one
- [earlier-fleet-figures](earlier-fleet-figures.md): The fleet's earlier figures
- [earlier-figures](earlier-figures.md): Figures of latency, failover, the codec and the link before 0.5.0
- [address-tested](address-tested.md): An independent test of the address

## Bugs

[The bugs](bugs/README.md) have a folder of their own.
