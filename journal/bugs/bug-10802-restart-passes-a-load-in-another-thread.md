# Bug 10802: a restart passed a load that failed in another thread

**Fixed.** A model tester found it in 0.6.0.

An engine's thread worked for 0.2 s and then replayed a trimmed journal, or ran out of memory, while the main thread listened. The restart exited with 0, and the next order got number 1.

The start ended once the thread that listened had waited. It now lasts while any thread gets on: see [when-a-start-ends.md](../when-a-start-ends.md), also for what that costs.

`test_a_restart_awaits_a_load_that_comes_late` shows it.
