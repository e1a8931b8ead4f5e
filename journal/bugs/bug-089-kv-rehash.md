# Bug 89, in ccr-kv: a growing hash table froze the guest for seconds

Found by a model tester of the shipped guests. Clients waited 10 s at 1.45 million keys, and at 2.9 million every insert counted as a hang.

**Cause.** `std::unordered_map` rehashes in one callback, which writes to every page of the store. What that cost the host is a fault of its own.

**Fix.** Keys, hashes, sets and scores are trees. Freeing millions of keys would be as long a callback, so FLUSHALL, and the removal of a large collection, leave that to the timer, or to an allocation that needs the room.
A heap of 2 GiB then took 12.1 million keys in 30 s, and another client waited at most 44 ms.

**Tests.** `Memory.NoWriteRebuildsATable` and `Memory.WhatIsLargeIsFreedInBatches`. **Cost.** A lookup takes logarithmic time, and a key about 176 bytes.
