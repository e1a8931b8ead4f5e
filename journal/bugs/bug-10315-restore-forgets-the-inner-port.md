# Bug 10315: a restore forgot the inner port

**Found by** a model tester.

**How it showed.** A server that had `--port 9000:7000` was restored under `--port 9100` as `protected`, and reset every client.

**Cause.** The server remembers only where a lone port led, and the restore dropped the list.

**Fix.** A lone port takes its inner one from the original's list. If that had several, and none matches, the restore refuses.

**Cost.** A new program that is to listen on P itself needs `--port P:P`.

**Tests.** `test_a_restore_keeps_an_inner_port_that_was_named`. The tester's script is `tests/fixed_bugs/bug_10315_restore_forgets_the_inner_port.py`.
