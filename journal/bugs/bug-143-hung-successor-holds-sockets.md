# Bug 143: after a take-over that hung, the old gateway could close nothing

- **Found by:** a model tester of the clients. Resets never reached clients, and a drained port went on accepting.
- **Cause:** the hung process held copies of the sockets, so the old one's close was not the last.
- **Fix:** the gateway disconnects a client's socket, and shuts its listener down, before it closes them.
- **Test:** `ClientsTest.AHungSuccessorKeepsNoSocketAlive`.
- **Cost:** none.
