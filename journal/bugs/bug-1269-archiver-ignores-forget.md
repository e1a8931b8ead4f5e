# Bug 1269: a running archiver ignored `--forget`

- **Found by:** a tester's script.
- **How it showed:** The store was emptied and forgotten. `archive --all` then stored nothing, and `status --check` passed.
- **Cause:** It never looked at the record's list again, once it had enlisted.
- **Fixed:** One whose store is gone ends at `--forget`, so `--all` begins anew. One whose store works enlists again.
- **Test:** `test_a_running_archiver_follows_forget`.
