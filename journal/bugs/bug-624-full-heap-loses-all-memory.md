# Bug 624: a server that reported its full heap could not be resized

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

Redis with its defaults filled its heap, wrote its crash report and aborted. Neither `resize` nor `recover` brought it back, and nothing named the heap.

As in bug 623, the epoch was committed in the midst of the report. And a refused `mmap` or `sbrk`, which is how jemalloc meets a full heap, did not count as a refusal.

## The fix

A thread that is refused memory keeps the epoch open until it waits, and those two calls count: see [dying-servers.md](../dying-servers.md). A halt on a full heap advises `ccr resize` even if it came in the timer.
`Requests.AThreadThatWasRefusedMemoryIsNotCommitted`, `test_a_bad_request_or_a_full_heap_costs_it_no_memory` and `tests/posix/debian/endings` show it.
