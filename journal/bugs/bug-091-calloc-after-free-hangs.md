# Bug 91: `calloc` of a large block just freed counted as a hang

**Found by** a model tester who followed leads from the code. A sparse table of 7 GiB was freed and taken again, and the guest was killed.

**Cause.** A freed run is stale whether or not it was written, and `calloc` zeroed every stale page, which gave each one memory and a pre-image.

**Fix.** For runs of 1 MiB or more it skips the image's holes, by `SEEK_DATA`. The hint to use `mincore` would be wrong: a page that is swapped out is not resident, and holds data. So would the seek in a process that saves, whose view is private.

**Not done.** Pages that were written are still zeroed by stores, at the cost of a `memset` of them. A punch inside an epoch could not be undone.

**Test.** `Heap.CallocGivesNoMemoryToFreedPagesThatWereNeverWritten`.

**Cost.** A system call for each written page that a large `calloc` reuses. It needs a rebuilt guest.
