# Bug 225: a receipt freed fills that its engine had never taken

- **Found by:** a model fixer of [bug 223](bug-223-late-receipt-frees-unread-fills.md), who asked what a receipt proves. Shown in unit tests, not on a cluster.
- **Cause:** there were three ways.
  1. After a reset, an engine with the older numbers passed over fills that had gone, unread, to another engine under the new ones.
  2. An answer that came after a Logout was applied to numbers that another engine had started meanwhile.
  3. A fill that was rejected as too old stayed "sent" if the Reject came out of order, or at once for a copy.
- **Fix:** once a session's numbers have started again, a receipt covers only what its own connection carried. A reset ends a connection that has logged out. Such a Reject always makes its fill unsent, and one of a TestRequest brings another.
- **Tried:** on paper, the first rule for every session. Its numbers have one meaning until they start again, so that would repeat fills after each plain reconnect for no gain.
- **Tests:** `Delivery.AnEngineWithTheNumbersFromBeforeAResetGetsTheFillsThatTheyPassOver`, `AnAnswerAfterALogoutIsNoReceiptOnceAnotherEngineHasReset` and `NoReceiptCoversAFillThatWasRejectedAsTooOld`, each seen to fail without the fix.
- **Cost:** in a session that has ever been reset, or that an earlier matcher saved, the last second's fills come twice after a reconnect, with PossResend and the same ExecID.
