# Bug 13303: a take-over that was cut short kept no log for its archive

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** After Ctrl-C it served on. A resize then left a gap, and `delete` destroyed replies that no archive had.
- **Cause:** The archive was enlisted, and the old site told, only after `create` had succeeded.
- **Fix:** The archive is in the first record. The old site is told from the claim on, whatever becomes of the command.
- **Cost:** None.
- **Test:** `test_a_take_over_asks_the_old_hosts_whether_the_mark_stands`, and the script.
