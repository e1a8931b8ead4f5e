# Bug 175: a gateway's command could be run twice, and `ccr drain` then said that it could be stopped

- **Found by:** a model tester of the clients and connectors.
- **Cause:** any entry in etcd with the same address was taken to be left from before a restart. The two processes overwrote each other's entry.
- **Fix:** an entry is a gateway's own only if it is from this machine, whatever the address, and no other process holds its handover socket. Otherwise the new process waits 7 s for it to expire, and then exits. The wait also lets a gateway start after a power cut, when etcd has renewed the entry from its last boot.
- **Test:** `test_gateways.py::test_a_gateway_that_runs_is_not_started_again` and `DirectoryTest.AGatewayOutwaitsItsEntryFromBeforeAReboot`.
- **Cost:** a gateway that is killed and started in a new network namespace, or on another machine with its address, waits up to 5 s for its name. A name is still free once its holder has been frozen or cut off from etcd for 5 s.
