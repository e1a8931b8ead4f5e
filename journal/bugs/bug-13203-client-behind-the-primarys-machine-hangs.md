# Bug 13203: a client whose router is the primary's machine hangs (open)

- **Found by:** a model tester. A pod or VM with a routed address hears nothing after a failover to its machine, and every check passes.
- **Cause:** by reading, its frames are turned around as local ones, and swallowed since its address is not the machine's.
- **Proposed, and not tried:** treat as local any peer that the routes do not send out of the client device.
- **Test:** its script in `tests/open_bugs`.
