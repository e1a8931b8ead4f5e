# Bug 627: a guest with callbacks and jemalloc lost its heap at the first failover

- **Found by:** a tester's script. A count of 100 was confirmed while `protected`, and the next request after a failover crashed.
- **Cause:** libc calls `malloc` before the runtime's sandbox closes, so the allocator's first `mmap` got real memory.
- **Fix:** The host [checks the guest's mappings](../confinement.md) at every start, and keeps it paused until they pass.
- **Tests:** `Confinement.AGuestWithMemoryOutsideItsImageIsNeverReady` and `test_callbacks_with_an_allocator_that_maps_its_memory_are_refused`.
