# Bug 1806: workloads without a standby keep reading the list of all hosts

**Fixed.** No reply was lost or wrong.

Each read it every 300 ms. With twenty of them and 420 hosts, etcd sent 14 MB/s in place of 0.04.

A process now keeps its lists and asks for what has changed, and a search that finds nothing makes do with older ones. [Lists of hosts](../host-lists.md) has the figures.
