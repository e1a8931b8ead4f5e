# Bug 6307: a crash behind a busy spinner halts the workload (open)

- **What it is:** the rest of [bug 6301](bug-6301-crash-behind-a-spinning-queue.md). A request crashes a thread that spins for its work, and the spin is a bare load that counts. Or the thread works for longer before it dies than it has [saved up](../spinning.md#saving-up-turns): about a second, but only 15 ms if it often has long jobs.
- **Effect:** the request is not undone. The workload is `down` until a forced restart, which keeps its files but not its memory. With a queue that blocks, only that client's connection is lost.
- **Cause:** nothing wakes a spinner, so an epoch [waits for it](../spinning.md#a-crash-behind-a-queue) for a bounded number of turns, and not at all if its loop passes for work. The epoch then ends with the bad request in the queue. The crash comes back after each restart, and is blamed on the timer.
- **What is fixed:** any 15 ms of work used to be too much, and a crash report takes longer. `Spinning.SoIsOneAfterLongWork` tests that.
- **Why it is open:** nothing tells work that a request handed over from a job of the thread's own, for which no reply should wait. And a loop that counts looks like any tight computation, so to wait for it would delay the replies of every server that computes in the background.
- **Not built:** a call by which a server says that it has taken a request, and finished it. Unchanged servers would not make it. Nor can an older epoch be restored instead, since this one's replies have left.
- **Test:** `tests/open_bugs` shows it with a loop that counts. With a `pause` there instead, it is undone. The script took any `down` for the bug, and once saw that with no reason in its control, presumably between a crash and its restart. It now waits for the halt's reason.
