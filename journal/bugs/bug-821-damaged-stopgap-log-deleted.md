# Bug 821: a wholly damaged stopgap log was deleted as a blank

A tester saw it in the code. A file with no entry that checks out looked like one that was never used. Now it is a blank only if the rest of it is zeros. Any other is kept and reported.

`StopgapLogs.OneThatIsWhollyDamagedIsKeptReportedAndTriedAgain` shows it.
