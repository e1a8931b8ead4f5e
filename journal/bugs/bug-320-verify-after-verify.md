# Bug 320: `ccr verify` failed because the last one was not yet tidied away

- **Cause:** a guest has one table of page hashes. After a comparison has answered, the thread that also unmaps images frees it. A comparison that came sooner was refused.
  The command starts a second one itself when a replica has lagged during the first, so a busy machine could fail a lone `verify`.
- **Fix:** a comparison waits for its turn, for up to 30 s. That also serves two operators at once.
- **Test:** `test_comparisons_take_turns`. The one failure on a rack left no logs, so that it had this cause follows only from the code: nothing else gives its message.
