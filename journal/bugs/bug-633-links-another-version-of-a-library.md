# Bug 633: a program and its guest were linked with different versions of a library

- **Found by:** a tester's script. The program answered `fee 2`, and its workload `fee 1`.
- **Cause:** The driver searched only `-L` folders for the shared library, and took any `.a` file beside a versioned name.
- **Fix:** It asks the linker which file it takes. An archive stands for a versioned name only if the plain `.so` is the same file. An old `.a` file beside a new plain `.so` is still not noticed.
- **Tests:** `test_another_version_of_a_library_is_refused`.

## What is left

Nothing in the two files says that they have one source. Each of these was weighed, and none built:

| Test | Why not |
|---|---|
| The same code, relocations aside | libtool and zlib compile everything twice, with other flags |
| The archive is no older | A parallel build writes them in either order, and CMake links a `.so` again whenever one that it needs has changed |
| The archive defines all that the `.so` exports | A `.so` may contain another archive, and a fix adds no name |
| Link the program with the archive too | Both would then run the old code, in silence |

The first three refuse sound builds, which the manual says work. A library that `ccr-cc` links could carry its own objects, which would close this for those libraries only.
