# Bug 667: a large session's orders outlived its disconnect

A tester's script showed it. `--cancel-on-disconnect` canceled two million orders in one callback. That passed the hang limit twice, so ccr dropped the connection without the callback, and the orders traded on.

A disconnect now marks the session in one step, and the timer cancels its orders in slices. Skipping marked orders while matching, or canceling them as they are met, would both put millions of steps in a stranger's callback.
So an order that would meet one cancels a slice at most, and then waits in its connection's arrears. The owner may log on at once, and its requests wait likewise. That spares each order a mark of its own, for which it has no room.
The saved state, now of version 5, lists the marked sessions.

Tests: `LargeDisconnect.*`.
