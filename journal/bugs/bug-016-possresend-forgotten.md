# Bug 16: an order that was resent with PossResend traded twice once it was forgotten

Found by earlier checks. It took 70,000 orders of another session, or 20 on a full heap.

**Cause.** An unknown ClOrdID was taken for a new one.

**Fix.** Each session keeps the highest rank of any ClOrdID that it has had forgotten, where a rank is the number that the name's digits make. A PossResend at or below it is refused.
The refusal is a BusinessMessageReject, since a rejecting ExecutionReport would say that nothing had traded. An order whose fill may not have arrived is not forgotten at all.
A share of done orders for each session was not built: it would only move the point at which the refusal is needed.

**Tests.** `Once.APossibleResendThatMayHaveBeenForgottenIsRefused` and `FullHeap.APossibleResendIsNotEnteredAgain`.

**Cost.** A trader whose ClOrdIDs do not count up can have a PossResend refused that had never arrived.
