# Bug 6305: each new spinning thread stopped all clients for a second

**Fixed.** A thread that a request starts has that request, and one that [spins](../spinning.md#an-idle-server) never gave it up. So a server with a spinner for each client took 1,008 ms for every new connection, and held all other input meanwhile.

Test: `ASpinnerThatARequestStarts.HoldsUpNoOtherInput`.
