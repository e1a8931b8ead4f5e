# Bug 7102: a store that was caught out passed a later check by luck

- **Found by:** reading. The manual says that ccr refuses a server that it sees let two writers win.
- **Cause:** each archive raced its own writes, and nothing remembered a failure. `archive --all` tried again every 30 s, and so did an archiver four times a second if the store had been away at its start. A server that fails only some races was used in the end, and two sites could then both win a claim.
- **Fix:** once a race has had two winners, that process writes no more to S3, for any workload. The lag and its log say so.
- **What is left:** a new process races anew. A mark in the store would outlast it, but would be a new format, and an operator would have to remove it after mending the server.
- **Test:** `test_a_store_that_was_caught_once_passes_no_later_race`.
