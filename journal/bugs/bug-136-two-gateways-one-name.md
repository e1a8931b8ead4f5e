# Bug 136: two gateways with one name both ran

- **Found by:** a model tester of the gateway.
- **Cause:** an entry with the same address was taken for an earlier life, and a wildcard is the same everywhere.
- **Fix:** such a gateway also publishes its kernel's boot and its network namespace.
- **Test:** `DirectoryTest.AWildcardAddressOnAnotherMachineIsNoRestart`. `test_namesakes.py` runs two real gateways. Both fail without the fix.
- **Cost:** one that is killed, and restarts in a new namespace, is refused for up to 5 s.
