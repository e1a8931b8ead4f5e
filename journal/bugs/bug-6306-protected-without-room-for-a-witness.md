# Bug 6306: `protected` stands though no host has room for a new witness

- **Found by:** [an aimed fault](../aimed-faults.md). There is no spare host, and the standby's disk has 30 MiB free.
- **Effect:** after one host's death the stopgap log filled, and replies waited until there was room. That took 2 to 3 s there. Nothing was lost.
- **Cause:** a standby is [ready](../../docs/rules.md#when-a-standby-is-ready) with room for a log of a sixteenth of its host's largest image. Such a log only bridges the fill of a new witness, and the state did not ask whether any host could take one. Once the log is full, W6 holds replies.
- **Fix:** a report says `protected` only if, for each witness's host, the hosts that placement would then ask have room. It calls placement's own `rank_hosts`, leaves out the surviving witness's disk and any that fails its writes, and counts each device once.
  The room must hold all witnesses of the host that dies, so that many workloads do not count on the same bytes.
- **What it costs etcd:** nothing while nobody asks. For a report, a host reads the entries of its primaries' hosts, and the racks nearby only if those lack room. What it has read is good for 1 s, and for longer in proportion to the fleet. So all hosts together read at most about 100 times a second, up to 3,000 hosts and workloads.

| Option | Against |
|---|---|
| To release on one disk when the log is full | It [lost replies](../two-disks.md) |
| To reserve the room | A third image of disk for each workload |
| A new `Readiness` of the standby | Another host's room does as well. An older primary would take it for "not ready", and refuse the switchovers of a rolling upgrade |
| Free space in a notary's `Presence` | An older host rejects a longer frame |
| To ask it in `Primary::status` | That runs all the time, so every host would read etcd all the time |
| To publish what a host's witnesses would take afresh | It is more exact, but each log's growth would be a write to etcd |

**What is left.**

- Like the test of etcd, this is asked for a report. The primary's own count of unprotected time leaves it out.
- The dying host's logs count as if they had to move too, so a cluster whose disks are over half full of logs may be called unprotected needlessly.
- A host publishes its use in steps of up to 2% of its disk. Witnesses that hide in that step are taken to be no larger than the one that asks. Where they are larger, it is they that show `unprotected`.
- Room is not reserved, so whatever takes it shows only seconds later: in a fleet of 400 workloads, about 17.

**Wrong guesses:** that a host's published use was enough to go by. It is rounded down, to 0 for gigabytes on a large disk. And that free space is room: a disk that has died still reports some.

**Tests:** `SpareRoom.*`, and `test_it_is_protected_only_while_a_new_witness_would_fit`. Tests that keep witnesses off the standby's host, to make a stopgap log last, had waited for `protected` there. They now wait for this reason.
