# Bug 11206: a switchover reset a client that was reading a large reply

- **Found by:** a model tester of TCP. A client 2 ms away was reset after 14 of 100 MB.
- **Cause:** a successor counted the client's stall from time zero, and its socket takes nothing until the peer has answered a probe.
- **Fix:** a stall counts only while the socket is full. That also covers a client that waits for its turn to be written to.
- **Test:** `Successor.CountsAStallOnlyOnceItHasOfferedOutput`, and the script.
