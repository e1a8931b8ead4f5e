# Library code that takes no faults

The pass sees only what it compiles. An order book on the standard containers still took 5 of its 8 faults an order with it,
since libstdc++ and libc are prebuilt. So `src/library` has instrumented stand-ins, which only instrumented guests link.

## What each part gains

`bench/library-cost --seconds 1.5 --seed 7`, on a 32-vCPU AMD EPYC virtual machine with 64 MiB of state. The guest's CPU in µs a
request, as the median of five runs; then its ratio to the unreplicated program; then faults a request.

| | Unreplicated | `g++` | The pass alone | With library code |
|---|---|---|---|---|
| Containers, one order, 25,000/s | 13.4 | 57.0; 4.26x; 7.3 | 47.7; 3.57x; 5.3 | 16.0; 1.20x; 0.010 |
| Containers, about 16 orders, 2,000/s | 184 | 1,030; 5.58x; 138 | 676; 3.66x; 89 | 220; 1.19x; 0.13 |
| SQLite 3.40.1, 8 payments, 1,500/s | 220 | 623; 2.84x; 46 | 294; 1.34x; 0 | 299; 1.36x; 0 |

The aim was 1.4x. Before guests had huge pages and fetched a missed line early, the last column was 1.42x, 1.39x and 1.49x, with seed 1.
In a profile from then, saving a line at its first store was 12% of the order book's CPU. SQLite copies each page that it changes to
its journal, and saving and comparing those pages was most of its excess. It sends 93 KB a request, and 46 KB when built with
`g++`. The cause is very likely the epoch's length. Each transaction overwrites the same journal, which is sent once for each epoch, and a busy guest's
epoch lasts 4 ms if it faults and 1 ms if not. The build that faults, sent 1, 2, 4 and 8 requests for each epoch, took 153, 110, 61 and 34 KB a request,
and 0.3.2 the same within 3%. The instrumented build was not run in this way.

## Options

| Way | Used for | Why |
|---|---|---|
| Write it again | Trees, lists, `str*`, `strtol`, `qsort`, `getline` | These write all over the heap, or `errno` |
| Compile libstdc++'s headers with the pass | Strings, streams, number formatting | Its headers leave these instances to the prebuilt library, and the linker keeps the first that it sees |
| Run the original on the stack, and copy the result | `printf`, times, `strtod`, the rehash policy, `ios_base` | The answers are the original's by construction |
| Give the original a pointer into the alias | Nothing | The size is not known beforehand, and a spill in mid-call would forget saved lines |
| Ship rebuilt libraries | Nothing | They would have to follow each of Debian's updates |

Symbols are replaced with `--wrap`: defining them would clash whenever the original's object is linked for another symbol.
The cost is 0.8 MB in a C++ program. `qsort` is a merge sort, since programs rely on glibc's being stable.

`tests/library` runs one guest with and without all this, on the same random input, and compares what it sees, down to each
tree's shape. It found that `getline` into an array must leave it alone when an exception passes. Built at `-O1` it hid that
`setw` and `setfill` were prebuilt, so it is built at `-O0`.

Left to fault: `qsort_r` and `timegm` (since [bug 290](bugs/bug-290-own-libc-function.md)), `scanf`, wide strings, `istream::ignore`, formatted text of 4 KiB or more, and libc's own variables (locks,
`uselocale`). The last are a few pages, which mostly stay open: `uselocale` took all of the order book's 240 faults a second.

## Naming what faults

A table of counts in the channel would need a rule for eviction, and would fill with the past. A ring of the last 512
instructions costs one store a fault, and fits in padding that version 1 had. `ccr faults` reads it every 50 ms.
