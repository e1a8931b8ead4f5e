# Bug 10804: a library's `--defsym` was dropped

**Fixed.** It was suspected in 0.6.0, and a model tester showed it.

A library's `.so` was linked with `--defsym=fee=new_fee`. The program answered 2 if `cc` linked it, and 1 if `ccr-cc` did, which takes the archive.

The driver now compares each of the user's `.so` files with its archive, and refuses one in which a name has another meaning. GNU ld gives such a name its target's address and size, or makes it local if the target is hidden. gold and lld give it no size. A name that only the `.so` has is refused too, since libc might supply it.
The price is that a library linked with `--icf` may be refused, since its functions share addresses in the same way. An archive of LTO has no addresses, so there only a local or absolute name is noticed.

Inline functions that differ were suspected too, and gave the same answers in every order that was tried.

The `defsym` cases of `tests/ops/test_libraries.py` show it.
