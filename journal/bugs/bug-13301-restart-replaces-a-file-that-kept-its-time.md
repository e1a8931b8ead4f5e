# Bug 13301: a restart replaced the program's own file, if that had kept its time

**Fixed.** A model tester found it in 0.6.0.

A server saved over a `--file`, and set the old times again, as `cp -p` does. A restart with the same `--file` then put the seed back, with no force.

Only the time told that a file was as it was given. The file now has a flag for that, which any write clears, and which a new file lacks. It costs nothing, and needs a program that is linked again.

`test_apply_knows_what_a_server_has_and_withdraws_the_rest` shows it.
