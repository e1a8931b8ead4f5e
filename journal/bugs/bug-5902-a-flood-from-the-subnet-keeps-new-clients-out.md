# Bug 5902: a SYN flood from the address's own subnet kept new clients out

**Fixed.** A flood of 270,000 SYNs a second came from 200 addresses of the subnet that no machine has. No new client got in until it ended. Open connections went on.

The owner sent its challenges through the kernel's routing, where each waited 3 s for a neighbour's MAC. They filled the 16 MiB of the socket for strangers, which also carries real clients' challenges and SYN-ACKs. The filter's own challenges need no neighbour, but it sent them only while its ring was full. The test of floods had eight senders, whose queues fit.

Once the owner has sent a challenge, the filter now sends all of them for a second.

Test: `Served.AFloodFromManyAbsentNeighboursStopsNobody`. `tests/system/syn-flood` does the same to a whole cluster.
