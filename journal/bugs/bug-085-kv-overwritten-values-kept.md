# Bug 85: overwritten values kept their memory

Found by a model tester of the shipped guests. 240 bytes of values filled a heap of 64 MiB.

**Cause.** Assigning to a `std::string` keeps its capacity, and so does moving a short one into it.

**Fix.** SET, MSET, HSET and the counters reuse a value's memory only if the new value takes at least half of it.

**Test.** `Memory.AShortValueDoesNotKeepTheRoomOfALongOne`. **Cost.** None.
