# Bug 13702: a long load timed out another thread's dial

**Fixed.** No release had it. A model tester found it in the fix of bug 13405.

One thread gave a healthy peer 2 s, while another loaded for 2.5 s. No peer hears of a dial before the start is over, so the server went on without its limit.

It is now a doubt if a dial has been held for over 250 ms, and for longer than some alarm has left. To put the alarms off was dropped on paper: a program that keeps its own deadline would time out all the same. With `--force` the dial can still time out.

`test_a_restart_awaits_a_load_that_comes_late` shows it.
