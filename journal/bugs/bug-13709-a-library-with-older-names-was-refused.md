# Bug 13709: a library with older names was refused

**Fixed.** No release had it. A model tester found it in the fix of bug 10804.

A library kept an older name in its `.so` alone, by `.symver`, as libxcrypt does. `ccr-cc` took that for a `--defsym`.

A name that has only older versions is now skipped, since no new link binds to it.

The `retired-name` case of `tests/ops/test_libraries.py` shows it.
