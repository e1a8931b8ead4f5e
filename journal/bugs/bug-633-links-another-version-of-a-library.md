# Bug 633: a program and its guest were linked with different versions of a library

**Fixed.** 0.5.0 has it. A tester's script found it: the program answered `fee 2`, and its workload `fee 1`.

## The first patch

The driver searched only `-L` folders for the shared library, and took any `.a` file beside a versioned name. It now asks the linker which file it takes, and an archive stands for a versioned name only if the plain `.so` is the same file.

That left an old `.a` file beside a new plain `.so`. Nothing in the two files says that they have one source:

| Test | Why not |
|---|---|
| The same code, relocations aside | libtool and zlib compile everything twice, with other flags |
| The archive is no older | A parallel build writes them in either order, and CMake links a `.so` again whenever one that it needs has changed |
| The archive defines all that the `.so` exports | A `.so` may contain another archive, and a fix adds no name |

## The fix

Use one file. The program is linked with the guest's archive of each library outside `/usr/lib`, and a line says so. An old archive then gives an old program, which its own tests show. We had turned this down once, because both would run old code, but that holds for any static link.

If that link fails, or an archive is written between the two links, the program is linked as asked and `create` refuses it. The note of fingerprints is [still needed](bug-634-meson-leaves-old-code-inside.md).

The price: the program no longer follows a new `.so`, and a module that it loads by `dlopen` may bring in a second copy of the library.

`test_the_program_runs_the_archive_too` shows it. [Linking as the loader does](../linking-as-the-loader-does.md) has the rest of its kind.
