# Bug 138: the primary kept 77 MiB with nothing allocated

**Found by** a model tester of guests.

**Cause.** After a sequential write the tracker opens up to 16 more pages on a guess, and reads them. That gave memory to free pages, which the allocator took for holes and never gave back.

**Fix.** A guess stops where a free run begins. It needs a rebuilt guest.

**Test.** `Heap.ASweepGivesNoMemoryToTheFreePagesAfterIt`.

**Cost.** A look at the allocator's table for each guessed page. That can make the table resident, which is a thousandth of the heap.
