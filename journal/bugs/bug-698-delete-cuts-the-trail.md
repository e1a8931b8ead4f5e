# Bug 698: `delete` cut the trail

- **Found by:** a tester's script, `known-delete-cuts-the-trail`.
- **How it showed:** After `ccr delete` of a busy workload, the trail lacked its last 122 to 332 replies.
- **Cause:** The witnesses went with their logs, and nothing looked at the record's archives.
- **Fixed:** `delete` and `apply --prune` see that the archives keep up, halt the guest, and wait until the lags have passed its last epoch. They remove only the record that they checked, and undo the halt if they fail. If too few notaries answer for a halt or for `--forget`, they warn and go on.
- **Test:** `test_delete_waits_for_the_last_reply`.
