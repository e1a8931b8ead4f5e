# Bug 882: a folder that could not be examined passed for the log's end

- **Found by:** a tester, by reading.
- **How it showed:** In a unit test, a restore succeeded though the log's next folder gave an error.
- **Cause:** The listing dropped the error of `stat`.
- **Fixed:** It fails. And what root writes into another user's archive, as in a hand-over, now belongs to that user.
- **Test:** `Health.AFolderThatCannotBeReadIsNotTheLogsEnd`.
