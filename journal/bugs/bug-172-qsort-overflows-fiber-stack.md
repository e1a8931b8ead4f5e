# Bug 172: `qsort` overflowed a fiber's stack

- **Found by:** a model tester of the core.
- **Cause:** the replacement took 32 KiB of stack for any count, and `snprintf` 4 KiB. A fiber has no guard page.
- **Fix:** each takes 1 KiB.
- **Test:** `LibrarySorting.ItTakesLittleStack`.
- **Cost:** larger sorts use the heap, which is replicated, and longer text is formatted twice. Guests must be rebuilt.
