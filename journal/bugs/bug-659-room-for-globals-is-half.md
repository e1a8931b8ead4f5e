# Bug 659: a guest had under 16 MiB of its promised 32 for globals

- **Found by:** a tester's script. An upgrade from 1 to 24 MiB of globals converted the state.
- **Cause:** The runtime's own table of peers took half of the room.
- **Fix:** The room is 32 MiB beyond 18 for the runtime and libc. That moves the heap, so the first upgrade of a guest that 0.5.0 linked converts.
- **Tests:** `test_what_an_upgrade_in_place_keeps`.
