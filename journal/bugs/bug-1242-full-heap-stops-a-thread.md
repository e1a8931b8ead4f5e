# Bug 1242: a full heap stopped a thread for good

**Fixed.** No release had it. A tester's script found it.

A server confirmed a job, whose thread was later refused memory and aborted. The job was never done, even after `ccr resize`.

The fix of bug 840 stopped any thread that crashed late while others could serve. That rule is deleted, since it dropped the thread's job whatever the crash's cause: see [dying-servers.md](../dying-servers.md).
`Requests.ALateCrashOnAFullHeapBlamesNoConnection` shows it.

The price is that a late crash of any thread halts the workload, as in 0.5.0.
