# Bug 13302: a restart passed a load that came after a sleep or a dial

**Fixed.** A model tester found it in 0.6.0.

A server slept for 10 ms, or fetched reference data from a peer, before it loaded and listened. Its load failed after the restart had succeeded.

The start ended as soon as no thread could run. Sleeps are now waited out, and a wait that cannot be is a doubt: see [when-a-start-ends.md](../when-a-start-ends.md). So a server that dials before it loads needs `--force`.

`test_a_restart_awaits_a_load_that_comes_late` shows it.
