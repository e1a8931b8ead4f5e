# Bug 6303: datagrams could leave after the lease

**Fixed.** Found by reading. Each tick of the primary said whether datagrams might leave. A deposed primary ticks no more, so its last word stood while its guest finished, and so it did for a host that stalled between the tick and the sends.
Those datagrams told of released state, but could reach a subscriber after newer ones of the successor's.

Now the tick gives the lease's end, and the clock is read before each datagram.

Test: `PublisherTest.NoneLeavesOnceTheLeaseIsOverThoughNobodyHasSaidSo`.
