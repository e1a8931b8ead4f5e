# Bug 6304: `ccr cp` overwrote a journal that was being followed

**Fixed.** With `--trim` the local file is the only copy, and its follower locks it. A plain `ccr cp` to the same name took no lock, and replaced it. It now refuses a locked file.

Also, a `ccr cp` into a workload that was holding said that it could not write the file, which then appeared once replies flowed again. It now says that this may happen.

Test: `test_a_trimmed_journal_has_exactly_the_confirmed_orders`.
