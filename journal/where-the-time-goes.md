# Where the rack's time goes

## The question for separate machines

On one machine all roles share 32 cores and one disk, so its figures mostly show that crowd. Users give each primary a machine.
Only separate machines can say which stage a reply waits for there, why the slowest server is slowest, and at what rate a rack gives out.
The smallest cluster that answers is one rack: 21 primary hosts of 4 cores, a standby host and its spare of 8, four machines of 8 for gateways and clients, and three of 2 for etcd.
