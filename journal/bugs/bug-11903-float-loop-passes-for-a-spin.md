# Bug 11903: a loop that counts with a `double` passed for a spin

- **Found by:** a model tester. It ran 60 times as slowly, and a crash after it halted the server.
- **Cause:** a sample covered only the general registers.
- **Fix:** it covers the vector and x87 registers too. See [one-deadline.md](../one-deadline.md).
- **Test:** `Requests.SoIsOneAfterALoopThatCountsInFloatingPoint`.
