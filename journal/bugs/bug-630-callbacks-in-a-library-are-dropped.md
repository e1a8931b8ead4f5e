# Bug 630: callbacks in a static library were left out

- **Found by:** a tester's script. `ccr_on_start` and `ccr_on_restore` never ran, so a restored guest gave out its ids again.
- **Cause:** The runtime's references are weak, and those take no member from an archive.
- **Fix:** The linker script asks for each callback, and provides 0 for any that is missing.
- **Tests:** `test_callbacks_are_found_in_a_library`.
