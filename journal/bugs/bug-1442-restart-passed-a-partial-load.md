# Bug 1442: a restart passed a program that could load only a part

**Fixed.** A tester's script found it.

600 messages were saved. The new program was refused memory as it loaded, logged that, and served 457. The next restart saved those over the whole file.

The host asked only whether the loader had crashed, and the layer ignored setbacks during a start, since some programs probe for memory then. Now the load's setbacks fail the restart unless it is forced, and stand for the program's life. A program that probes needs `--force` each time.

`test_a_load_that_was_refused_memory_needs_force_and_is_a_setback` and `test_a_new_program_gets_what_a_backups_program_saves` show it.
