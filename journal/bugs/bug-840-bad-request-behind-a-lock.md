# Bug 840: a bad request halted a server if it first waited for a lock

**Fixed in part.** 0.5.0 has it. A tester's script found it.

## What happened

One client's long request held a server's lock. Another's waited for it, and then aborted. The workload was `down`, and only a restart on its files was left.

As in bug 623, the request was committed half handled, here while it waited.

## The fix

A wait for a mutex or a read-write lock does not end a request. The first in line keeps the epoch open for up to `--hang-limit`: see [dying-servers.md](../dying-servers.md).
`Requests.TheWaitForALockDoesNotUseUpItsTime` and `Requests.OneGoesOnThroughTheWaitForAReadWriteLock` show it.

A request that waits for a semaphore, a condition or a lock whose holder sleeps is still committed. `tests/open_bugs/bug_840_bad_request_behind_a_semaphore.py` shows what is left.
