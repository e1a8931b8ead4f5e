# Bug 13308: many refusals at a start pushed its doubts out

**Fixed.** A model tester found it in 0.6.0.

A new program dialled 150 ports that `--connect` lacked. The restart then replaced the program's own file with no force.

Refusals pass through a ring of 128, which the host reads once the start is over. A starting guest now keeps its last quarter for those that are doubts, and drops the reports of others. And a host takes any overflow for a doubt, which covers programs that were linked earlier.

`test_a_restart_awaits_a_load_that_comes_late` shows it.
