# Bug 636: an upgrade in place overwrote the old `argv`

- **Found by:** a tester's script. A venue's name, kept as a pointer, changed from `XLON` to `ON`.
- **Cause:** Each program's arguments lay in the same area, outside the heap.
- **Fix:** A guest that can save its roots gets a copy in the heap.
- **Tests:** `test_what_an_upgrade_in_place_keeps`.
