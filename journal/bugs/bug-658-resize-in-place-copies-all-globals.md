# Bug 658: a resize in place paused clients in proportion to the globals

- **Found by:** a tester's script. With a global of 768 MiB the pause was 0.8 s, against 0.03 s for as much heap.
- **Cause:** All that lies before the heap was copied to a scratch image and compared, while the guest was frozen.
- **Fix:** A resize changes no global, so both steps begin after them.
- **Tests:** `test_a_resize_in_place_copies_no_globals`.
