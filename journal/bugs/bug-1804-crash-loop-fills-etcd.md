# Bug 1804: one client that keeps crashing a guest fills etcd

No reply is lost or wrong.

Each crash swaps the record and writes events, with no back-off, and costs etcd about 9 KB. A quota of 16 MiB filled in a minute or so, and another workload then could not fail over.

- **Fix:** after a burst of 100, a restarted guest waits until 250 ms after the last restart. So one workload costs etcd at most 35 KB/s, or 250 MB of two hours' history. Its events were rationed already.
- **Why the guest waits, and not the swap:** a primary that is silent for 200 ms is replaced, which is a swap too.
- **The price:** while such a client goes on, the workload's other clients wait up to half a second. Eight workloads that crash so for two hours would still fill the default quota.
- **Test:** `CrashLoop.CostsEtcdFourSwapsASecond`.
