# Bug 235: one message made the matcher go through all of a session's kept fills

- **Found by:** a model tester of the clients, by reading. On a cluster, a resetting Logon with 8 million kept fills was answered after 9.7 s. A larger backlog would pass the hang limit at each Logon, which was not run.
- **Cause:** a reset, a receipt and a search each walked the whole queue in one callback.
- **Fix:** a fill that is 1,048,576 numbers older than the newest joins those that [wait for a number](bug-224-reset-never-catches-up.md), in a queue of their own that nothing walks. The same Logon now takes 2.3 s.
- **Tried:** on paper, making the new fills wait instead. A busy trader that gives no receipt would then get none.
- **Test:** `KeptFills.OnlyAWindowOfThemHaveNumbers`, seen to fail without the window. `Outages.AFillGoesOnlyOnceItHasBeenRead` also passed 400 seeds with a window of 700 and batches of 300.
- **Cost:** a trader that is further behind than that gets its oldest fills last, with PossResend.
