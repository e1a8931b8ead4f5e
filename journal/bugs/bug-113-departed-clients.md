# Bug 113: clients that left a workload that is down used up the gateway's descriptors

- **Found by:** a model tester of the leads.
- **Cause:** a socket whose input had ended was kept until the guest's close came back, and its later errors were ignored.
- **Fix:** it is dropped as soon as its connection is over. A client that has closed looks like one that has half-closed until a keepalive is refused, so other workloads
  also have a [reserve](bug-040-one-workload-takes-descriptors.md).
- **Test:** `ClientsTest.AClientThatHasLeftIsDroppedThoughNoPrimaryAnswers`.
- **Cost:** none.
