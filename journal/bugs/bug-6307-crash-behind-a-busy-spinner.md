# Bug 6307: a crash behind a busy spinner halts the workload (open)

- **What it is:** the rest of [bug 6301](bug-6301-crash-behind-a-spinning-queue.md). A request crashes a thread that spins for its work, and over 15 ms of work comes before it in one batch. A spinner that is a bare load and counts needs no such work.
- **Effect:** the request is not undone. The workload is `down` until a forced restart, which keeps its files but not its memory. With a queue that blocks, only that client's connection is lost.
- **Cause:** nothing wakes a spinner, so an epoch [waits for it](../spinning.md#a-crash-behind-a-queue) for 256 turns at most, and not at all if its loop passes for work. The epoch then ends with the bad request in the queue. The crash comes back after each restart, and is blamed on the timer.
- **Why it is open:** nothing tells work that a request handed over from a job of the thread's own, for which no reply should wait.
- **Not chosen:** more turns. That only moves the limit, and a spinner's own jobs would delay replies for as long.
- **Not built:** a call by which a server says that it has taken a request, and finished it. Unchanged servers would not make it. Nor can an older epoch be restored instead, since this one's replies have left.
- **Test:** `tests/open_bugs` shows it with 100 ms of work. Without that work it is undone, unless the loop counts in place of its `pause`.
