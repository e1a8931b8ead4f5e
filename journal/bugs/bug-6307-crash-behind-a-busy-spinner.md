# Bug 6307: a crash behind a busy spinner halted the workload

- **Found by:** a model tester, as the rest of [bug 6301](bug-6301-crash-behind-a-spinning-queue.md). A request crashed a thread that spins for its work, and the spin was a bare load that counts. Or the thread first worked for longer than it had saved up: about a second, but only 15 ms if it often had long jobs.
- **Cause:** nothing wakes a spinner, so an epoch waited for it for a number of turns, and not at all if its loop passed for work.
- **Fix:** a loop that only counts is [learnt while the server is idle](../one-deadline.md#loops-that-count), and every spinner gets 1.5 s, whatever its past.
- **A wrong guess:** that such a loop looks like any tight computation. It does in one sample, but not in two at the same instruction.
- **What is left:** work of over 1.5 s before the crash. That is [a late crash](../where-no-fix-exists.md), and now leaves an event. Some deadline must exist, since the work may never end.
- **Test:** `Shapes.ACrashIsUndoneAndBlamedOnItsClient`, with `count`.
