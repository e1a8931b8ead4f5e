# Bug 264: the room that the matcher took ahead never served logons again

- **Found by:** a model tester of the fix of [bug 246](bug-246-silent-trader-fills-the-heap.md). One order swept 20,000 of a maker's in a heap that was 81% full. Logons then stopped at 1,125, for good, where 1,800 had worked.
- **Cause:** to learn what the heap had left, that fix moved it into the pool of slots, which serves no connection and gives nothing back.
- **Fix:** it goes into the reserve, from which slots, connections and resends all draw.
- **Tried:** on paper, giving it back to the heap. Each order of a session with many fills would take and free it all again.
- **Test:** `Unconfirmed.WhatItLeavesServesLogonsToo`, seen to fail without the fix.
- **Cost:** the room still shows as heap in use. The tester also saw the sound maker refused until its first TestRequest, a second later. That stays as a cost of bug 246:
  its fills did hold as much as the heap had left, and to wait for the TestRequest would let a fast, silent trader take a small heap first.
