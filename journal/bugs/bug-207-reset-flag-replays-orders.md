# Bug 207: after ResetSeqNumFlag, an engine with the older numbers had its orders traded again

- **Found by:** a model tester of the clients, with two unmodified QuickFIX engines of one firm. The spare one reset the numbers, and the main one came back with its store.
- **Cause:** that of [bug 152](bug-152-reset-replays-orders.md), whose fix knew only the daily reset.
- **Fix:** a session notes the SendingTime of its resetting Logon, or of the message before it if that is later, since the engines' clocks may differ. A resent request from before then is refused, and one from that very moment counts as a PossResend.
- **Tried:** on paper, taking every PossDupFlag as PossResend. That would refuse plain resends of traders that do not count their ClOrdIDs up.
- **Test:** `Once.AnEngineWithTheNumbersFromBeforeAResetRepeatsNoOrder`, seen to fail without the fix.
- **Cost:** the matcher's saved state has version 2, which an earlier matcher refuses. Both versions have a sample.
