# Bug 623: one failed assertion halted a server for good

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

One client's request made a server write a crash report for 50 ms, and abort. The workload was `down`, and `recover` crashed again. Redis did that after `DEBUG ASSERT`.

A preemption ended the callback, and its epoch was committed with the request half handled. Every copy then held a thread that was bound to abort.

## The fix

A callback now lasts until the threads that its input woke have waited again: see [dying-servers.md](../dying-servers.md).
`Requests.ALongCrashReportIsUndoneWithItsRequestAndItsOutput` and the next three tests show it, and so do `test_a_bad_request_or_a_full_heap_costs_it_no_memory` and `tests/posix/debian/endings`.
