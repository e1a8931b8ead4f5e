# Bug 7402: a guest's `--wrap` caught libc's own calls

**Fixed.** A wrapper of `malloc` counted 4 calls in the guest and 2 in the program, since `strdup` and `asprintf` are in the same static link. [The guest now takes copies](../linking-as-the-loader-does.md#the-second-round) of the system's archives in which those go to the real function. With `-static-libstdc++` the program catches that library's calls too, and so does its guest.

A wrap of a clock, `dlsym` or `pthread_cancel` would go past ccr's own, and is refused.

Tests: `tests/ops/test_libraries.py`, the cases with `wrapped`.
