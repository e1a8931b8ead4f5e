# Bug 7401: a static link merged names that the loader keeps apart

**Fixed.** With a library for LTO, two modules' hidden inline functions or variables became one, and constructors ran out of order. With LTO or `-ffunction-sections`, a program's weak C++ function lost to its library's. The program and its guest then computed something else than the plain compiler's, in silence.

[Linking as the loader does](../linking-as-the-loader-does.md#the-second-round) has the cases and the options. We had not suspected the constructors.

Tests: `tests/ops/test_libraries.py`, the cases with `lto`, `in-sections` and `vanishing`. With Clang, `weak-lto` became right instead of refused, since its one call was inlined. It now takes the function's address.
