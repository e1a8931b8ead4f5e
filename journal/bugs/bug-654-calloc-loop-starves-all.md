# Bug 654: a loop of `calloc` starved all clients

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A worker took a zeroed MiB for each job. Clients of another thread waited for 13 s, or the guest passed its hang limit.

No tick can preempt a thread inside the allocator, and nothing looked at the spent slice on the way out.

## The fix

Each of the allocator's functions now does, and so does `ccr_store`. `Requests.NorDoesAThreadThatIsMostlyInCalloc` shows it.
