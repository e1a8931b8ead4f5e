# Bug 83: a client that half-closed and read late lost the end of its reply

- **Found by:** a model tester of the gateway.
- **Cause:** the gateway closed the socket once the output was in the kernel, which gives up on an orphan whose peer does not read.
- **Fix:** `Clients::remove_if_ended` keeps the socket until all is acknowledged, or the connection is over.
- **Test:** `ClientsTest.AHalfClosedClientIsKeptUntilItsMachineHasEverything`. The tester's script passed before the fix, but only because the gateway had begun to
  override the kernel setting by which the script shortens the wait.
- **Cost:** such a client keeps its descriptor for as long as it lives and does not read, like any other.
