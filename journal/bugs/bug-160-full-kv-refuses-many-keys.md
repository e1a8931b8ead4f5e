# Bug 160: a full `ccr-kv` refused a DEL of 4,096 short keys

- **Found by:** a model tester of the shipped guests.
- **Cause:** each word of a command takes 32 bytes however short it is, and the spare room gave at most 128 KiB in one piece.
- **Fix:** it gives 1 MiB, which is 32,768 words, the most that 64 KiB of input can hold.
- **Test:** `FullHeap.ANewClientCanReadAndEmptyTheStore`.
- **Cost:** 3 MiB more of globals, which are touched only once the heap is full.
