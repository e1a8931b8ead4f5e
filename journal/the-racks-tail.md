# The rack's tail on separate machines

## The questions

On one machine all roles share the cores and the disk, so no host can be slower than the rest. Only separate machines can say:

1. where a reply's time goes at full size, and why the worst server is worst;
2. what one starved host or slow disk costs, and whether ccr gets away from it;
3. at what rate a rack gives out, and what a kill costs then;
4. what a guest with all of its 16 GiB resident changes.

The smallest cluster that answers is one rack: 22 primary hosts of 4 cores, a standby host and its spare of 8, four machines of 8 for gateways and clients, and three of 2 for etcd. Both versions run on the same machines, in turn.
