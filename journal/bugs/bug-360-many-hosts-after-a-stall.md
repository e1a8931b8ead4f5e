# Bug 360: hundreds of hosts are slow to regain a stalled etcd

- **Found by:** `bench/many-hosts stall-etcd --hosts 420 --racks 20 --workloads 400`, on 32 cores, twice.
- **Effect:** after a stall of 5 s, no host in one run and 31 in the other had said that they were listed again when the run was ended, roughly 20 and 10 s later. It is not known when they would have been.
  In the second run clients waited 20 ms at most, and in both no copy moved. But no failover could have worked meanwhile. Twelve hosts with 200 workloads take 1 s.
- **Cause:** a stalled member's kernel completes every dial and takes every request, so the [pacing of dials](bug-291-etcd-retry-storm.md) never began. Only each process's bounds held, at about 30 requests for each member, or 40,000 in all.
  Most were repeats of a test of writes, which had the swaps' large bound. Presumably that queue then made every answer later than its caller's 2 s, and each caller asked again.
- **Fix:** a member that has been silent for 600 ms gets only swaps, a probe every second or two, and one request for each late answer, until it answers in time. So the load follows the answers. Idle hosts also [ask far less](../etcd-load.md).
- **Rejected:** counting a dial as finished only at its answer, which was the first idea. By count, its backoff still allows 16 dials in 5 s.
- **Test:** `EtcdCrowd.LeavesASilentMemberAboutOneRequestASecond`. In the third and fourth seconds of a silence, a process sent 36 requests, and now sends 3.
  With 40 workloads on 42 hosts and four cores, in alternating runs, all were `protected` 2.2 and 1.8 s after the stall, and now 0.8 and 1.0 s. **The case with 420 hosts has not been run again.**
