# A full heap, and a host that runs out

## The heap

With too little `--memory`, a guest crashed 33 times on `bad_alloc`, and R10 closed 32 sessions for it, one after another.

The guest now shows its pages in use at each checkpoint, and notes each allocation that fails. A crash in the same callback names the heap.

| When that input crashes it again | Against |
|---|---|
| Close its connection, as before | The next client's input does the same. |
| Skip the input | Breaks the promise that each byte arrives. |
| Grow the heap unasked | `--memory` is what hosts have reserved. |
| Always halt | One request for a terabyte, or one runaway loop, would stop everybody. |
| **Halt unless that callback wanted over twice what was in use** | A large request to a heap that is over a third full also halts it. |

Twice is what a table asks for as it doubles, whoever's request fills it. A halt loses nothing: sessions stay open, and `ccr resize` goes on from it.

## The host

A host with two spare descriptors aborted as it made a copy's event loop. Failing there was not enough: a host that gives its last
descriptors to a new copy cannot dial, or park a guest, for those that it has. So it keeps 64 descriptors and 1,024 memory maps free. Both are
round guesses, well above what one copy takes. They are counted from `/proc` at each admission, and not at each scrape, since
reading the maps takes the lock that a resync also needs.

Threads get no reserve, since their limit is shared with other processes. A watch that the kernel refuses is tried again, where it used to abort.
