# Bug 632: a shared library's constructors ran after the program's

- **Found by:** a tester's script. A server answered `total 125` by itself, and `total 100` as a workload.
- **Cause:** A static link runs constructors in the order of its inputs. It also leaves out those of members that nothing calls.
- **Fix:** A generated linker script orders constructors and destructors as the loader does. A library from outside `/usr/lib` is linked whole, if that links.
- **Tests:** `test_libraries_are_constructed_as_the_loader_would`.
