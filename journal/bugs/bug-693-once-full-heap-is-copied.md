# Bug 693: once the heap had been full, an upgrade copied it

- **Found by:** a model that tested as an operator. Traders of a 512 MiB matcher waited 0.6 to 1 s for a change of credentials, against 0.03 to 0.12 s before.
- **Cause:** `PageHeap::set_aside` gives the new program only the clean pages at the heap's top. With too few, its loader fails, and the upgrade saves and loads the state instead. Nothing is lost.
- **Fix:** A guest with roots that serves gets none of the last 64th of its heap, up to 64 MiB. The loader clears what it frees there, so an upgrade uses up only what stays. The same traders now wait 0.06 s.
- **Not while it starts or loads,** or a full state of an earlier release would no longer fit its heap.
- **Options, on paper only:**
  - The matcher cannot leave that room itself, since it finds the heap's end only by taking it.
  - The loader could use any free run, if the host also laid its zeros over the old image. But a matcher gives no chunk back, so there is none, and an earlier host would lay such a patch wrongly.
  - A span that the runtime holds would lie in the middle after a resize. A rule about the last free run follows the heap's end by itself.
- **What is left:** Each program's first allocations stay for good. A full matcher of 512 MiB with 202 traders stayed in place 28 times, and the 29th upgrade converted it in 1.5 s, which frees them. From 4 GiB up the room is eight times that.
- **Test:** `test_a_full_heap_stays_through_upgrades`.
