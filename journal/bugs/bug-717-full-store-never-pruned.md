# Bug 717: a full store was never pruned

- **Found by:** a tester's script, `archive-full-store-never-pruned`.
- **How it showed:** `--keep 10s` freed nothing for a minute, and the archive stood still.
- **Cause:** Pruning came only after a base had succeeded, and that needed the room.
- **Fixed:** Pruning comes first and depends on no base. An archiver also starts on a full store.
- **Test:** `test_keep_makes_room_though_no_base_can_be_stored`.
