# Bug 1661: `--file` replaced a program's save

**Fixed.** Reading the path of a restart found it.

A workload was created with its first data by `--file`, and restarted with the same flags. It saved a count of 35 as it ended. The flag then put the first 5 back, and the command exited with 0.

The new program now compares each given file with what it would replace. One that the program has made or changed, and that differs, needs `--force`. So does a folder in a file's place, and the reverse.

`test_a_given_file_replaces_the_programs_own_only_by_force` shows it.
