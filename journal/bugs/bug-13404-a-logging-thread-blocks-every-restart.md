# Bug 13404: a thread that logged kept a restart from ever ending

**Fixed.** No release had it. A model tester found it in the fix of bug 10802.

A sleeping thread appended to a log, or read its store's header, every 20 ms. Clients waited for all of `--timeout`, and the restart failed even by force.

Any read of an old file, and any use of memory, counted as a load that gets on. Now only a read that gets further does, and memory only while a thread computes, for at most 20 s.

`test_a_restart_awaits_a_load_that_comes_late` shows it.
