# Bug 693: once the heap has been full, an upgrade copies it

**Open.**

- **Found by:** a model that tested as an operator. Traders of a 512 MiB matcher waited 0.6 to 1 s for a change of credentials, against 0.03 to 0.12 s before.
- **Cause:** `PageHeap::set_aside` gives the new program only the clean pages at the heap's top. With too few, its loader fails, and the upgrade saves and loads the state instead. Nothing is lost.
- **Options, on paper only:** the matcher cannot leave that room itself, since it finds the heap's end only by taking it, and pages that it frees are no longer clean. The runtime could keep the top from any program with roots. But each upgrade in place leaves a fence and stale pages there, so it must also clear and reuse them.
- **Test:** `tests/open_bugs/bug_693_revoking_on_a_once_full_heap_copies_it.py`, an expected failure.
