# Bug 360: hundreds of hosts are slow to regain a stalled etcd

- **Found by:** `bench/many-hosts stall-etcd --hosts 420 --racks 20 --workloads 400`, on 32 cores, twice.
- **Effect:** after a stall of 5 s, no host in one run and 31 in the other had said that they were listed again when the run was ended, roughly 20 and 10 s later. It is not known when they would have been.
  In the second run clients waited 20 ms at most, and in both no copy moved. But no failover could have worked meanwhile. Twelve hosts with 200 workloads take 1 s.
- **Likely cause:** with 42 hosts on four cores, each member of etcd had 140 descriptors before the stall, and 1,500 after it, and `protected` took 4.4 s. That is 30 connections for each daemon, so about 14,000 at full size, each with a request that nobody awaits any more.
  Without TLS, a stalled member's kernel completes every dial, so the [pacing of dials](bug-291-etcd-retry-storm.md) never begins.
- **Still open.** A dial should probably count as finished only at the member's first answer. That was not tried, and no test shows the bug yet.
