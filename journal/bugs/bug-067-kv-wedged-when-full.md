# Bug 67: a full ccr-kv refused every command for good

Found by a model tester of the shipped guests. After pushes of 30 bytes had filled the heap, even GET and FLUSHALL got `-OOM`.

**Cause.** Connections, parsing and replies all allocated, and values took the last slots that they freed.

**Fix.** Replies go through the stack. Connections and commands fall back on a fixed room of 1 MiB that no value can take. Reads and removals allocate nothing else.
A reserve that is freed to the heap in need was rejected: values would take it bit by bit, or writes would have to stay refused until whole slabs came free.

**Test.** `FullHeap.ANewClientCanReadAndEmptyTheStore` in `tests/kv`. **Cost.** 1 MiB of globals, untouched until the heap is full.
