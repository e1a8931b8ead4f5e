# Bug 670: a crash looked like an orderly close

A tester's script showed it. The runtime ends a blamed connection with a plain close, so its client read an end of file, as after success.

The primary now puts a `kBroken` before the close of any connection that the record blames, and the gateway resets it. That covers guests with an older runtime, and gateways of 0.5.0 know the event.

Tests: `Crashes.ResetTheConnectionThatIsBlamed`, and each use of `await_reset` in `tests/ops`.
