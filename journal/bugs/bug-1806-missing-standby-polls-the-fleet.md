# Bug 1806: workloads without a standby keep reading the list of all hosts

**Open.** No reply is lost or wrong.

Each reads it every 300 ms. With twenty of them and 420 hosts, etcd sent 14 MB/s in place of 0.04.
