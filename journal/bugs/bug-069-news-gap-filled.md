# Bug 69: the News that warned of lost reports was itself gap-filled

Found by a model tester of the shipped guests. The resend broke off, and the next one covered the News.

**Cause.** News was not kept in the history. And a resend that broke off after its gap fill made no News at all.

**Fix.** News is kept like a report, and is made whenever a resend that has passed over a loss ends, however it ends.

**Test.** `Delivery.TheNewsOfALossOutlastsAResendThatBreaksOff`. **Cost.** None.
