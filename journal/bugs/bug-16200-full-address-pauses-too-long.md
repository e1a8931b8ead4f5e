# Bug 16200: the documented 65,536 connections would pause a failover for over 3 s

- **Found by:** a tester, from the 55 µs that a takeover spends on each connection. That size was never run.
- **Cause:** a successor makes all sockets again before it serves any.
- **Fix:** an address takes 8,192 connections, [which has been run](../room-for-the-checkpoint.md#descriptors). It refuses the next, with an event. A successor still inherits all that a primary of 0.6.0 took.
- **Tests:** the script in `tests/fixed_bugs`, and `BookingsTest`.
- **Its cost:** a workload with more clients needs gateways.
