# Bug 11708: a host in a time namespace never answered for its address

- **Found by:** a model tester.
- **Seen:** with a clock 60 s behind the kernel's, no new client could connect after a failover. One that was ahead switched the filter's check of the lease off.
- **Cause:** the lease was in the process's clock, and the filter reads the kernel's.
- **Fix:** a loaded filter tells its time, and each time that it is given is converted. The error can only shorten a lease.
- **Cost:** sixteen system calls for each filter.
- **Test:** `Served.ALeaseHoldsInATimeNamespace`, for both signs.
