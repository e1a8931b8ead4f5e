# Bug 667: a large session's orders outlived its disconnect

A tester's script showed it. `--cancel-on-disconnect` canceled two million orders in one callback. That passed the hang limit twice, so ccr dropped the connection without the callback, and the orders traded on.

A disconnect now marks the session in one step, and the timer cancels its orders in slices. An order that would meet marked ones first takes them out of the book, a run at a time. That reads each once, and writes none.

The first fix had such an order wait in its connection's arrears. A tester broke that twice: later orders overtook it and the cancels behind it, and a busy trader's input outgrew the arrears, which logged it out.

The owner may log on at once, and its requests wait for the last cancel. That spares each order a mark of its own, for which it has no room.
The saved state, now of version 5, lists the marked sessions.

Tests: `LargeDisconnect.*`.
