# The journal

Each entry records one decision: the problem, the options with their measurements, and what failed. An entry speaks of the version of its time, and
[the manual](../README.md#documentation) of today's. Before 0.4.0, "plain stores" meant stores that were tracked by page faults.

## The design

- [remus](remus.md): What ccr takes from Remus and its compression
- [why-a-witness](why-a-witness.md): Why there is a third copy, on disk
- [reference-state](reference-state.md): Pre-images in place of a cache
- [fencing](fencing.md): Keeping an old primary from releasing output
- [placement](placement.md): Placement and recovery without a coordinator
- [resync](resync.md): Resyncs, the standby's image, and digests
- [transport](transport.md): epoll and OpenSSL, used directly
- [matcher](matcher.md): The matcher's design

## The speed of a reply

- [roofline](roofline.md): What limits the reply path, in each setting
- [polling](polling.md): Polling, rationed by spare cores
- [tick](tick.md): One tick for all gateways
- [latency](latency.md): Where a reply's time goes
- [baseline](baseline.md): The first version that ran a rack
- [witness-disk](witness-disk.md): The witness's log and disk
- [witness-submission](witness-submission.md): Who makes the witness's write
- [load-client](load-client.md): The load client's own cost
- [edge](edge.md): The load client and the gateway in a burst

## Stores and bytes

- [write-tracking](write-tracking.md): Finding what a guest wrote
- [instrumented-stores](instrumented-stores.md): The compiler's pass
- [library-code](library-code.md): Library code that takes no page faults
- [huge-pages](huge-pages.md): Huge pages, and the guest's CPU
- [burst-scheduling](burst-scheduling.md): A burst's first moments, and who gets the cores
- [codec](codec.md): The codec
- [bytes](bytes.md): What a byte costs between the guest and its replicas
- [cheaper-bytes](cheaper-bytes.md): A faster cipher, and what else the hosts spend in a burst

## Slow or dead

- [failure-detection](failure-detection.md): Heartbeats and timeouts
- [link-sharing](link-sharing.md): Sharing the standby's link
- [full-link](full-link.md): Telling a full link from a cut
- [slow-link](slow-link.md): When a short link is not `protected`
- [takeovers](takeovers.md): Who takes over, and what share each gets
- [liveness](liveness.md): A simulator with a link, one rule for slow or dead, and why the timeouts stay
- [failover-paths](failover-paths.md): Proving the paths that only a failover uses

## Keeping data

- [power-loss](power-loss.md): Power that goes host by host
- [any-disk](any-disk.md): No reply without a disk
- [stored-copies](stored-copies.md): Scrubbing, and disks that were rolled back
- [deleting](deleting.md): What may be deleted
- [forced-recovery](forced-recovery.md): What a forced recovery takes, and what it leaves
- [host-identity](host-identity.md): Hosts that change their name or address
- [backups](backups.md): Backups

## etcd

- [etcd-client](etcd-client.md): Talking to etcd
- [restored-etcd](restored-etcd.md): When etcd goes back
- [stray-etcd](stray-etcd.md): An etcd that answers, and is no use
- [reading-events](reading-events.md): Reading one workload's events

## Guests, clients and operators

- [upgrade](upgrade.md): Upgrading a workload's program
- [guest-bugs](guest-bugs.md): After a guest's bug
- [running-out](running-out.md): A full heap, and a host that runs out
- [clock](clock.md): The guest's clock
- [client-addresses](client-addresses.md): Where a client's address is kept
- [greedy-clients](greedy-clients.md): Greedy clients
- [gateway-handover](gateway-handover.md): Replacing a gateway's process
- [visible-waiting](visible-waiting.md): Showing how long input waits
- [monitoring](monitoring.md): Alerting on a workload that nobody reports

## Checks and earlier figures

- [simulator](simulator.md): The simulator, and the bugs that it found
- [fault-runs](fault-runs.md): Faults on real processes
- [independent-check](independent-check.md): The black-box check of the promises
- [test-review](test-review.md): Reviews of changed tests, and of the fault handler
- [ci](ci.md): Tests that failed on a busy machine, and the time of `.ci/run`
- [conformance](conformance.md): The code against the documents of etcd, Linux and FIX
- [scale](scale.md): What scale taught
- [separate-machines](separate-machines.md): Runs on separate machines
- [noisy-links](noisy-links.md): A noisy link is not a full one
- [earlier-fleet-figures](earlier-fleet-figures.md): The fleet's earlier figures
- [earlier-figures](earlier-figures.md): Figures of latency, failover, the codec and the link before 0.4.0
