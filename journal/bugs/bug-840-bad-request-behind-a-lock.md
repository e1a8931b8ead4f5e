# Bug 840: a bad request halted a server if it first waited for a lock

**Fixed in part.** 0.5.0 has it. A tester's script found it.

## What happened

One client's long request held a server's lock. Another's waited for it, and then aborted. The workload was `down`, and only a restart on its files was left.

As in bug 623, the request was committed half handled, here while it waited.

## The fix

A wait for a mutex or a read-write lock does not end a request. The first in line keeps the epoch open for up to `--hang-limit`: see [dying-servers.md](../dying-servers.md).
`Requests.TheWaitForALockDoesNotUseUpItsTime` and `Requests.OneGoesOnThroughTheWaitForAReadWriteLock` show it.

After other waits the epoch stays open up to a bound, while other input runs.
`Requests.SoIsACrashAfterAWaitOrAHandOff` shows it. The price is that such a wait delays all replies, by up to 100 ms each time.

A crash after that bound still halts the workload. Longer holds gave wrong answers (bug 1243), and to stop the thread lost its job (bug 1242). [No fix exists](../where-no-fix-exists.md#840-a-late-crash-halts-a-server) for that.
