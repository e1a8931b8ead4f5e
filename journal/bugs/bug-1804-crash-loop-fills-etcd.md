# Bug 1804: one client that keeps crashing a guest fills etcd

**Open.** No reply is lost or wrong.

Each crash swaps the record and writes events, with no back-off, and costs etcd about 9 KB. A quota of 16 MiB filled in a minute or so, and another workload then could not fail over.
