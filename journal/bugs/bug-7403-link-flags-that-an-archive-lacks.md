# Bug 7403: `-init`, and a library's own `--wrap`, were lost

**Fixed.** They are flags of a `.so`, of which its archive knows nothing, and a static program ignores its own `-init` too. Each is now refused by name. The address of `DT_INIT` or `DT_FINI` shows it, so a stripped library is no exception.

To run that function from the list of constructors would need its name, which a stripped library may lack.

Tests: `tests/ops/test_libraries.py`: `init`, `init-of-the-program` and `wrapped-in-the-library`.
