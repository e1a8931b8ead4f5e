# Bug 82: a killed gateway gave an orderly end of file in the middle of a reply

- **Found by:** a model tester of the gateway, who got end of file after 4 of 40 MiB.
- **Cause:** the kernel closes a dead process's sockets in the orderly way, and only ccr's own paths asked for a reset.
- **Fix:** each client's socket resets on close from its admission, until its machine has acknowledged everything. Setting that on the listener was tried first, but
  misses a client that connects just after `listen`.
- **Test:** `ClientsTest.AGatewayThatEndsWithoutAWordLeavesAReset`.
- **Cost:** seven more system calls for each connection.
