# Bug 2: one failed open lost the witness and its program

- **Found by:** earlier checks.
- **Showed:** A manifest that gave EIO, EACCES or EMFILE was never tried again, and every host deleted the program.
- **Cause:** Opening was tried once, and programs were kept only for running copies.
- **Fix:** `host::Custody` tries again, and keeps the program ([deleting.md](../deleting.md)).
- **Test:** `test_an_unreadable_witness_is_tried_again_and_every_host_keeps_its_program` in `tests/system/test_keeping.py`.
- **Cost:** None beyond what that page records.
