# Bug 290: a guest's own snprintf was replaced in silence

- **Found by:** a model tester whose guest had an `snprintf` with a conversion of its own. With `cc` it printed `price 1.25`, and with `ccr-cc` `price %P`.
- **Cause:** `--wrap` sends each call from another file to ccr's replacement, whoever defines the symbol. The runtime did the same to `memcpy` and `__assert_fail` under any compiler, and itself ran a guest's `memmove`.
- **Fix:** the linker script gathers the code of libc and libstdc++ in one section. Another makes each `__wrap_NAME` the replacement only if `NAME` lies there, and otherwise a jump to the guest's.
  The runtime has spare loops for when libc's `memmove` and `memset` are kept out. Its allocation functions are weak where libc's are.
- **Test:** `test_own_definitions.py` defines the wrapped functions in the same file, in another and in a library, with both compilers, with and without LTO. It also links each of libc's alone.
- **Cost:** one direct jump in `memcpy`, `memmove` and `memset`. `qsort_r` is no longer replaced, and faults on state.

| Option | Why not |
|---|---|
| Link twice, and wrap only what libc gave the first time | CMake's `ccr::instrument` and `pkg-config` have no driver, and LTO would run twice |
| Test the address in each replacement | It costs every call, and variadic ones cannot pass their arguments on |
| Make `__wrap_NAME` the guest's function itself | Tried. ld cannot link that if it is an IFUNC. The jump's price is that the function has another address in other files |
| Define the names weakly, without `--wrap` | A library's member is then never looked for |

## Clashes

Each original is now linked, since that is what finds a definition in a library. But an original may bring in libc's strong definition of another name.
`qsort_r` brought `qsort`, and `assert_perror` brought `__assert_fail`, so those two are not wrapped. `timegm` brought `mktime`, so ccr's does its own arithmetic, and a weak stub satisfies the original. The first guess for `mktime` was `strptime`,
but every calendar function needs a table that lies beside it. The library now has a weak copy of that. `--allow-multiple-definition` would have ended all clashes, and hidden a guest's own mistakes.

`exit` still fails to link, as in any static program. So do single members of `std::locale`, `std::ios_base` and `std::istream`, whose objects every C++ guest needs.

## Two that still lost

A linker looks in a library only for what is still undefined. So whatever ccr defined early hid a later library's.

| Lost | Now | Not chosen |
|---|---|---|
| A `malloc` listed after `-lccr-guest` | The runtime has no symbol of that name. If the search ends at libc's, the script assigns the name to the runtime's. A guest with its own `malloc` that calls the runtime's `memalign` or its like is ended, and told why | `--wrap=malloc`: a guest's own wrapper would then reach libc's allocator |
| A library's specialization of a template in `instances.cpp` | That file is linked just before libstdc++, so the same definition wins as without ccr | Wrapping each of its symbols |

A prebuilt library's own copy of such a template now wins too, and faults as the rest of that library does.
`qsort_r` has no such place: it must come after every library and before libc, and CMake has no way to say "last".
