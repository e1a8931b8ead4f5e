# Faults on real processes

## The problem

The [simulator](simulator.md) drives the protocol, but not the guest runtime, the resync, the witness's files or
TCP. Each of those had tests against a model of its neighbours. No failure path had run with the real neighbours.

## What runs

`tests/system` starts etcd, five hosts and two gateways, each in a network namespace of its own behind one
router. One nftables set on the router loses packets between any two nodes, one way or both. Disks are ext4 on
loop devices, so they can fill, freeze and lose power.

A matcher alone cannot show a rollback, since it answers the same input the same way. So a second guest runs beside
it. Each of its replies is a link in a hash chain that takes in the clock and memory read back, and each request
asks it to recall an earlier link. It keeps every page's checksum on another page, so a mix of two epochs shows.
A checker holds the clients' record, the gateways' logs and samples of `ccr status` against each promise. Its own
test doctors a sound record in thirteen ways.

Every run ends with `ccr verify`. That found the worst bug below, in tests whose clients had noticed nothing.

## 500 random faults

`tests/system/soak 500 --clusters 8 --seed 100` ran eight clusters at once on 32 vCPUs, each matcher at 10,000
requests a second. The machine was busy with other work too. No promise broke, and every copy was equal. The wait is
the longest that a client of the chain guest saw, from the fault until the workloads were protected again.

| Fault | Count | Median wait, ms | Longest, ms |
|---|---|---|---|
| `disk_stalls` | 20 | 534 | 606 |
| `etcd_fails` | 33 | 36 | 81 |
| `gateway_fails` | 26 | 1,657 | 7,322 |
| `guests_are_killed` | 36 | 58 | 239 |
| `host_loses_its_disk` | 29 | 187 | 602 |
| `hosts_are_split` | 21 | 516 | 3,815 |
| `input_crashes_the_guest` | 28 | 136 | 3,695 |
| `link_is_slow` | 23 | 464 | 1,791 |
| `links_are_cut` | 26 | 252 | 2,314 |
| `power_loss` | 25 | 3,494 | 5,033 |
| `primary_and_etcd_leader_die` | 23 | 302 | 554 |
| `primary_fails` | 78 | 271 | 680 |
| `primary_fails_in_a_huge_epoch` | 30 | 1,322 | 4,434 |
| `replica_fails` | 42 | 512 | 638 |
| `second_fault_during_recovery` | 23 | 539 | 2,668 |
| `switchover` | 17 | 70 | 152 |
| `two_hosts_fail` | 20 | 1,311 | 4,591 |

That run missed the bug of two replicas on one host, which needs both to fail and return with no host to spare.

A second run of 500 (`--seed 200`), after that fix, shared the machine with compilers, at a load average of 100 to
190. It lost nothing and ended with every copy equal, but it failed: one of its 74 primary failures paused clients
for 1.20 s. That pause was not traced.

## Bugs

**A witness that was filled under load could not be read.**
- Symptom: after a witness was replaced, `ccr verify` said `page 10692 differs from the primary's`. When primary
  and standby then failed together, every restore ended the same way and the workload stayed down. It hit 8 of
  the first 53 tests.
- Cause: a fill reads live memory, so a page may be ahead of the log until the fill ends. Epochs carry hashes of a
  few pages. The standby ignored those until its copy was exact, and the witness's replay did not. The data was
  right, and the check was wrong.
- Fix: the replay skips checks up to the entry from which the copy is exact.

**A resync could copy a page that no epoch ever held.** This one was found by reading.
- Cause: a page that the guest touches inside the resync's window goes out whole, which repairs whatever the
  sender read. The guest took up the host's new window before it sent its dirty pages. A page that was written,
  read and passed within one epoch went out as a patch, or not at all.
- Fix: the window only grows until every write is sent. `CopyWindow.ADirtyPageGoesWholeThoughTheWindowHasPassedIt`
  fails without that.

**A standby and a witness on one host were called protected.**
- Symptom: the checker's `chain was called protected on ['host0', 'host2']`, after both replicas had frozen.
- Cause: a new standby was placed on the witness's host, since a failed replica's host is not avoided. The
  witness then recovered, and stayed. A failover would have held replies.
- Fix: such a witness does not count, and is replaced. The simulator now checks this too.

**A link at a tenth of the need cost the standby.**
- Symptom: `dropped standby: it stopped storing epochs`, and then a resync over the same full link.
- Cause: `ss` showed about half of the packets in flight lost, and resend timers backing off. One entry could take
  more than the 500 ms that a replica is allowed without progress.
- Fix, in two steps. Links ask Linux for a least resend delay of 20 ms, not 200 ms. And an acknowledgement says
  whether the replica has anything left to store. If it answers and has nothing, the link is to blame, and it gets
  2 s. A stalled disk and a silent replica still get 500 ms.

| | Runs that lost the standby |
|---|---|
| With credit alone | 4 of 6 |
| And the shorter resend delay | 7 of 30 |
| And 2 s for a starved replica | 0 of 24, and one more as the limit was lifted |

**A silent replica was logged as "replaced".**
- Cause: the primary asked why a replica had failed after it had stopped waiting for it, and so judged it by a
  recruit's longer patience. Status gave no cause, and placement tried the dead host first.
- Fix: it asks first.

**Reports were lost behind a frozen gateway.**
- Symptom: a trader that reconnected got a gap fill in place of an answer.
- Cause: a silent gateway keeps its sessions for 5 s. The other sessions overwrote the matcher's 8 MiB of history
  in less than that.
- Fix: the least history is 32 MiB. Any guest must keep enough to resend for well over 5 s at its peak.

**A guest larger than its host was created.** With `--overcommit`, only standbys checked for room as they grew.
`ccr create` now fails if the guest's start takes the host past `--memory`.

**A wrong secret was logged only at debug level** by the side that dialed. It is now a warning, once in 10 s.

## Wrong guesses

- Traders lost their connections whenever replies were held for some seconds. That looked like the gateway's
  back-pressure. It was `ccr-load --reconnect`, which set `TCP_USER_TIMEOUT`, and that also fires on a window that
  stays shut. It ended one soak after 199 faults: on an overloaded machine the traders left live connections for
  so long that their reports fell out of the history. The client now counts unanswered resends.
- ThreadSanitizer's one report was spdlog's first use, whose guard is in a library that it cannot see into.

## What this does not show

- The simulated power loss drops what is in the page cache and the journal. A direct write that was never flushed
  survives it. `tests/witness` covers that with a simulated disk.
- etcd is down for 12 s, not minutes. That is longer than every lease and timeout that a reply depends on.
- The pause depends on the hosts getting a CPU. With four or five runnable threads for each core, a resync of
  32 MiB took seconds in place of 0.15 s, hosts were silent for long enough to be failed over, and pauses passed 1 s.

## A woken gateway took clients that it had to reset

`test_gateway_fails[freeze]` failed once: its last client connected to the woken gateway, and was reset. The primary had retired that gateway's id, but said so only in
answer to a Hello, which came after 700 ms of silence. It now says so as it retires the id, so the word is waiting in the socket.

## The soak of version 0.2.0

`tests/system/soak 500 --clusters 7 --seed 8123` broke no promise, and every copy was equal. The longest wait was 523 ms for the faults that it holds to a second, and 929 ms for a primary that failed in a huge epoch.

## Hosts with no room to spare

Millions of replies under these faults showed none of the losses that testers then found in 0.3.2. So `soak --tight` has three hosts, each with room for one copy of each workload,
and also draws frees during a fill, and a crash in a huge epoch while a replica is lost. A seed without the flag draws what it did. Restores of etcd with late hosts are the simulator's.

`soak 24 --tight --seed 1` and `soak 80 --tight --seed 2 --clusters 2` broke no promise. On 0.3.2, the first switchover left the workload unprotected for good, and the first such crash left it down.
Its first fill also ended for lack of room, so the run is not shown to find [bug 55](bugs/bug-055-fill-drops-write-protection.md).
