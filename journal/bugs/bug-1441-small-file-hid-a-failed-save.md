# Bug 1441: a small file hid a failed save

**Fixed.** A tester's script found it.

ccr refused memory to the child that was to save a count of 300. The server then rewrote a status file of a few bytes, which ccr took for a new save. The restart exited with 0, and the count was 100.

A setback now stands for the program's life, and a restart then needs `--force`. So does one of a server that has written no file, or is halted: both lost all their memory with a status of 0. [dying-servers.md](../dying-servers.md#a-denial-stands-for-life) has the options.

`SaveRecord.*` and `test_no_file_and_an_earlier_setback_each_need_force` show it.
