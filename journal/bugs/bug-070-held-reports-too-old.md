# Bug 70: engines rejected reports that were held for two minutes, and never got them again

Found by a model tester of the shipped guests. An engine counts the number of a message that it rejects, so the next Logon showed no gap.

**Cause.** The matcher ignored every Reject.

**Fix.** A Reject for SendingTime accuracy brings that report again, under a new number and with PossResend. This holds after the engine's Logout too, which it sends at the first such message.
Events in the ring now have a second link that skips up to 256 numbers, so that many Rejects cannot stall the matcher. The first try failed on a cluster because of bug 23.

**Tests.** `Delivery.AReportThatAnEngineFindsTooOldComesAgainUnderANewNumber` and `Delivery.ACopyThatIsRejectedAtOnceIsNotSentYetAgain`.

**Cost.** 8 bytes for each report in the ring. It rests on the engine's Reject arriving.
