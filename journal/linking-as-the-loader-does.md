# Linking as the loader does

## The problem

A guest is a static link of a program that was written for the dynamic loader. The two choose code by different rules, and each difference had been patched as a tester found it: bugs 632, 633 and 1300. Then a program's weak function lost to its library's, and the guest answered 2 where the program answered 1.

Since bug 633's fix the program takes the same archives as its guest. That alone would make both wrong alike. So the measure is what the plain compiler's program does.

We wrote small programs for each rule of the loader's that we knew. These differed with 0.5.0's driver, in silence:

| Case | The loader | A static link | Now |
|---|---|---|---|
| A library that `--as-needed` drops | Never runs it | Ran its constructors | Alike |
| Two libraries define a name, and the second calls it | The first wins | The caller's own | Alike |
| A library with `-Bsymbolic`, whose name the program has too | Each has its own | The program's | Alike |
| A weak reference to a library in `/usr/lib` | Found | Null | Alike |
| `dlsym` for an export | Found | Null, with no event | Alike. libc's names and `RTLD_NEXT` fail with an event |
| The program's weak function, beside a library's or libc's | The program's | The strong one | Alike if the library never calls it, and else refused |
| The program's hidden function, and a library's of that name | Each has its own | The program's | Refused |
| One name in two versions, in two libraries | By version | The first | Refused |
| `--wrap`, or a section with `__start_` | One module's | All modules' | Refused |
| A library whose archive cannot be linked whole | Runs all constructors | Dropped some | Refused, unless it is in `/usr/lib` |
| A library that only another library names | Loads it | Left it out | Refused, unless it is in `/usr/lib` |

A `.so` that is a linker script, such as `libncurses.so`, could not be linked at all, and now can.

## Options

| Option | Verdict |
|---|---|
| Refuse any name that the program has weakly and a library has too | It closes one row. It also needs an exception for every inline function of C++ |
| Make the loser's definition weak, with `objcopy` | An archive that was compiled without `-fPIC` has inlined the calls that the loader would redirect. A refusal would become a wrong answer |
| Work out from the arguments what the loader will do | `--as-needed` alone has rules that differ among linkers |
| **Link once as asked, read what the loader would do, and check the guest's map against it** | Chosen. One comparison covers every name, whatever the cause |

The trial link gives the loaded libraries, their order, and each module's exports and relocations. The guest's link follows those where that is exact, by order, renaming and `EXTERN`. Then each use of a name in its map must reach the module that the loader would choose.

It costs a third link. With Debian's archives on a busy machine, a link with SQLite went from 0.6 to 1.0 s, and one with Python from 1.3 to 2.5 s.

## What failed

- **A second `.init_array` in a script with `INSERT`** does not merge with the linker's own. The static guest worked, and the dynamic program ran none of its own constructors. The script now has the whole list.
- **`--cref` does not name the winner.** It lists every definer first, in no useful order. The map's sections do.
- **A dynamic program has parts of libc.** It has a copy of `environ` under two names, only one of which is relocated, and `atexit` from `libc_nonshared.a`. The first check refused five of Debian's fourteen servers for those, and none of our small cases.
- **The order of the arguments is not the loader's.** With `-levent_extra -levent_core -levent`, the linker leaves `libevent_core` to be loaded last.
- **`objcopy` exits with 0 on Clang's archives for LTO,** and changes nothing. Those were then always linked whole, so that a shared name is a clash. Thin ones, which Meson makes, are copied into ordinary ones first.
- **Counting all inline code of one name as the same.** A function's is, but its `static` variable is state. With `-fvisibility=hidden` in the program, or in a library with a thin or LTO archive, a static link merged counters that the loader keeps apart: 123 for 112. The libraries' copies now get another name. An LTO archive's could not, and were refused where the `.so` showed them.

## The second round

What the first had left was tried case by case, with both compilers. All of these were silent (bugs 7401 to 7403):

| Case | The plain program | The guest | Now |
|---|--:|--:|---|
| Hidden inline variables, in stripped libraries for LTO | 111 | 123 | Alike |
| Hidden inline functions of one name, in libraries for LTO | 123 | 333 | Alike |
| Constructors of libraries for LTO, with Clang | 12345 | 14523 | Alike |
| A weak C++ function in both, with `-ffunction-sections` | 2 | 1 | Alike |
| The same with LTO | 2 | 1 | Alike with Clang, and refused with GCC |
| A hidden weak function of the program's, of which LTO leaves no symbol | 21 | 22 | Alike, or refused if the library's is strong |
| `--wrap=malloc`, counting its calls | 2 | 4 | Alike |
| A library that was linked with `--wrap` | 2 | 1 | Refused |
| `-init`, of a library or of the program | 1 | 0 | Refused |

Most had one cause: an archive for LTO hid its code from `objcopy`, from the map and from the script that orders constructors, and each had a rule of its own for that.

| Option | Verdict |
|---|---|
| Refuse any weak name that such an archive shares | Every C++ library shares the standard library's templates |
| Refuse a stripped `.so` | It closes the first row alone |
| **Compile the archive to one ordinary object first, by `-r`** | Chosen. The `.so` was optimised by itself too. The three special rules are gone |

Two guesses became facts. An inline function is one in a COMDAT group, which `readelf` shows, and no longer any weak one in a section of its own. And the trial link traces each library's exports, so it names the program's own definitions even where no symbol is left.

Clang's `-r` makes some inline functions local, but leaves them in groups with their old names, which a link would drop for the program's. So every group's name counts as a symbol to rename.

To refuse a `--wrap` that libc's calls meet would have refused every wrap of `malloc`. The guest is instead linked again, with copies of the system's archives in which the callers name `__real_malloc`. A wrap of a clock is refused: by reading, its `__real_` is the host's clock, and not the guest's.

All 118 of the test machine's libraries that have an archive still give a guest.

## What is left

- A library in `/usr/lib` is linked whole only if it has constructors and that works. Debian's archives often need libraries that their users do not name.
- Exported inline functions of one name count as the same, as C++ demands. If they differ, the guest may take another than the loader would.
- An archive knows nothing of its `.so`'s other flags. `--defsym` and `--icf` leave traces, and are refused (bug 10804).

`tests/ops/test_libraries.py` has the cases.
