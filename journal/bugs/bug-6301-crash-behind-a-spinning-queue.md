# Bug 6301: a crash behind a spinning queue halted the workload

**Fixed.** One bad order from a client that pipelines left a spinning server `down`, and only a forced restart without its memory went on. [Threads that spin](../spinning.md#a-crash-behind-a-queue) has the cause, and what was tried.

Tests: `Spinning.ACrashInALaterStageIsUndoneWithItsRequest`.
