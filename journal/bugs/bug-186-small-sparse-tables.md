# Bug 186: `calloc` of many sparse tables under 1 MiB counted as a hang

- **Found by:** a model tester who tried the fix of bug 91, and also saw a `realloc` give memory to 700 MiB of holes.
- **Cause:** holes were skipped only in runs of 1 MiB or more, and a block that moved was copied in full.
- **Fix:** `calloc` skips holes in any run of pages, and `realloc` wherever both sides are holes.
- **Not done:** a page that was only read has memory, and is zeroed like one that was written.
- **Test:** `Heap.CallocGivesNoMemoryToSmallTablesEither` and `Heap.ReallocGivesNoMemoryToHoles`.
- **Cost:** a system call for each written page that `calloc` reuses, and for each 256 KiB that `realloc` moves. It needs a rebuilt guest.
