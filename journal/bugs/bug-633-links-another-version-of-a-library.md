# Bug 633: a program and its guest were linked with different versions of a library

- **Found by:** a tester's script. The program answered `fee 2`, and its workload `fee 1`.
- **Cause:** The driver searched only `-L` folders for the shared library, and took any `.a` file beside a versioned name.
- **Fix:** It asks the linker which file it takes. An archive stands for a versioned name only if the plain `.so` is the same file. An old `.a` file beside a new plain `.so` is still not noticed.
- **Tests:** `test_another_version_of_a_library_is_refused`.
