# Bug 226: an order traded twice when its PossResend copy arrived first

- **Found by:** `Outages.AFillGoesOnlyOnceItHasBeenRead`, in 14 of 640 seeds. Not shown on a cluster.
- **Cause:** an order went into a dead gateway, and the firm's spare engine sent it again with PossResend. The main engine came back and resent the original with PossDupFlag. It was in sequence and its namesake was done, so it was entered.
- **Fix:** once a session has used PossResend, its requests with PossDupFlag are treated alike.
- **Tried:** on paper, that for every session, which would answer a plain resend with yesterday's order of the same ClOrdID; and comparing SendingTimes, which come from two clocks.
- **Test:** `Once.AnOrderThatItsPossibleResendHasOvertakenIsNotEnteredAgain`, seen to fail without the fix.
- **Cost:** such a session must count its ClOrdIDs up for plain resends too.
