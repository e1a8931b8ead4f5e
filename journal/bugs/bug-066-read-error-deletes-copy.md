# Bug 66: one passing EIO deleted the last copy

- **Found by:** a model tester of faults in the field.
- **Cause:** a copy was deleted after an error that had lost its code.
- **Fix:** no error deletes a copy any more ([deleting.md](../deleting.md)).
- **Test:** `test_an_unreadable_witness_is_tried_again_and_every_host_keeps_its_program`.
- **Cost:** a damaged folder stays until it is mended or replaced.
