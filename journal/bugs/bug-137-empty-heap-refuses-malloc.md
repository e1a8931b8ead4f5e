# Bug 137: an emptied heap of 256 MiB gave at most 135

**Found by** a model tester who followed leads from the code.

**Cause.** Each size class keeps its last slab when that is empty, wherever it lies, and nothing ever released it.

**Fix.** An allocation that finds no room releases those slabs too. An empty slab now stays only while it is alone in its list, so a full heap does not walk the lists for each refusal. It needs a rebuilt guest.

**Test.** `Heap.EmptySlabsDoNotCutIt`.

**Cost.** A slab is released and made again a little more often.
