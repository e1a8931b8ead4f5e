# Bug 13309: a forced restore never judged the new program's load

**Fixed.** A model tester found it in 0.6.0.

A take-over with a new program always needs `--force`. The program loaded only a part of its journal, or a `--file` replaced that. The command exited with 0, and named neither.

With force the host skipped the old program's ending, and with it the look at the new one's load. It now always looks, and force prints each doubt as a warning, as in a restart.

`test_a_new_program_gets_what_a_backups_program_saves` shows it.
