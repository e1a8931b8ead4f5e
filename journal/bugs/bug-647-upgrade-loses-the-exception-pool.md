# Bug 647: an upgrade in place could lose libstdc++'s pool for exceptions

- **Found by:** a tester's script. When the heap next filled, `new` aborted where it should throw.
- **Cause:** The new program starts in what is left at the heap's end, and libstdc++ goes on in silence if its pool is refused.
- **Fix:** If any allocation fails while it starts, the state is converted instead.
- **Tests:** `test_what_an_upgrade_in_place_keeps`.
