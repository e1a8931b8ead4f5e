# Bug 10703: a deposed primary that thawed published a datagram that was seconds old

- **Found by:** a model tester.
- **How it showed:** a receiver that had had 12,560 from the successor got 6,103.
- **Cause:** the lease was read once for each datagram, which then went to sixteen destinations.
- **Fix:** it is read just before each `sendto`. A few instructions are left, and the kernel's own queues. See [Datagrams are output](../datagrams-are-output.md).
- **Cost:** one read of the clock for each send.
- **Tests:** `PublisherTest.NoneLeavesOnceTheLeaseIsOverThoughNobodyHasSaidSo` holds the check. Only the script can freeze a host between two sends.
