# Bug 700: witnesses that moved left a gap

- **Found by:** a tester's script, `known-moved-witnesses-leave-a-gap`.
- **How it showed:** Both witnesses' hosts were drained while the store was away. The archive lacked 100 replies for good.
- **Cause:** A replaced witness was kept only after an upgrade, and only if an archiver had read it.
- **Fixed:** Any witness that a record with archives has named stays until the lags have passed its replacement, and `drain` waits for that. A witness also holds its log from its start, before any archiver has asked. A replaced witness whose host restarts is still forgotten.
- **Test:** `test_witnesses_that_move_keep_their_log_for_the_archive`.
