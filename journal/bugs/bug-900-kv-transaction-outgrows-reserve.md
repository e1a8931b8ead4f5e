# Bug 900: a transaction over several databases halted ccr-kv

A tester found it by reading `Transaction::reserve_room`. That counted an empty list once for each name, though after `SELECT` a name is another list.
A transaction that pushed to 3,000 names in 16 databases outgrew its reserve, and the guest aborted in mid-`EXEC`.

A first fix followed `SELECT`, and the tester broke it with `FLUSHDB`, whose old lists wait in the trash. Now a name counts again after any command that is not a push.

Test: `FullStore.ATransactionNeedsRoomForEachListOfOneName`.
