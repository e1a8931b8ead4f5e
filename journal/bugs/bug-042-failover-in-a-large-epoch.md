# Bug 42: a failover in a very large epoch took over a second while `protected`

- **Found by:** a model tester of the known issues, with one request that writes to every page of 768 MiB.
- **Cause:** the successor runs the open epoch again from its start, so clients wait as much longer as the guest had worked on it. The state took no account of that.
- **Tried:** no way was found to make that failover fast. A callback's stack and registers are in no checkpoint, and promise 2 forbids resuming from a part of an epoch. A standby that ran the input alongside would need a deterministic guest.
- **Tried, built and run:** a runtime that ends an epoch every 200 ms inside a callback, at a call of `ccr_now_ns`, with the stack, the registers and the input saved in the image. A successor jumps back into the callback.
  The failover in this bug's script then added 0.00 s, against 2.07 s. But a callback that crashed after such an epoch was resumed into its crash for ever: 439 terms in 20 s with nobody served, where today one connection is closed.
  Its half-done changes were in every copy, with no earlier state to go back to. That turns a pause into lost data, so it was dropped.
- **Fix:** the state is `unprotected`, with that reason, once the guest has worked on an epoch for 400 ms, and until it is released. After an epoch of over 128 MiB it stays so for 600 ms, by when a standby that is still
  applying it says so itself. The replicas count as in sync, so a switchover or drain goes ahead, and commands that wait for protection accept this reason.
- **Test:** `test_a_long_callback_is_not_protected`, which fails without the fix, and `ReworkTest`. The tester's script passes. A primary that was frozen at the last `protected` moment before such an epoch added 0.1 s to the request,
  and at the first one after it paused clients for 0.2 s.
- **Still open:** the pause. `tests/open_bugs/bug_042_failover_in_a_long_callback.py` is its expected failure: a kill 2 s into a callback added 2.0 s, and one at its start 0.07 s.
- **Cost:** a guest with callbacks of over 400 ms is `unprotected` during them, which `ccr status --check` and the metrics show. The pause itself is as long as before.
