# Bug 13315: a restart passed a load that resumed after a dial

**Fixed.** A model tester found it in 0.6.0, and in the first fix of [bug 13302](bug-13302-restart-passes-a-load-after-a-wait.md).

A server read its journal into a buffer, dialled a peer, and then lacked the memory to replay the buffer. Another read a small file and listened before it dialled and loaded. Both restarts exited with 0.

A file that was read counted as loaded, and a program that listened as ready. Now a wait before it listens is a doubt whatever it has read, and so is a dial that blocks: see [when-a-start-ends.md](../when-a-start-ends.md). Such a server needs `--force`.

`test_a_restart_awaits_a_load_that_comes_late` shows it.
