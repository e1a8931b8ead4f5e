# Bug 81: once the heap had been full, most symbols rejected orders for good

Found by a model tester of the shipped guests. With no live order left, 937 of 1,000 symbols refused.

**Cause.** Each kind of record had its own pool, and no pool gave memory back.

**Fix.** Orders, fills, accounts, sessions and routing fields share one pool of 192-byte slots. A book has at most three pages, and beyond them, or without any, takes slots too.
Giving chunks back to the heap was rejected, since one live order pins a whole chunk.

**Test.** `FullHeap.WhatCanceledOrdersHeldServesEveryKindOfOrder`. **Cost.** A price level takes 56 bytes instead of 48, and 192 beyond a book's first 216.
