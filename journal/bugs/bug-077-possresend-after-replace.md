# Bug 77: a replaced order that was resent with PossResend traded twice

Found by a model tester of the shipped guests.

**Cause.** A replace erased the old ClOrdID.

**Fix.** The old ClOrdID stays as a record that points to the order, and answers a PossResend with the order's status. Once it is forgotten, the refusal of bug 16 covers it.

**Tests.** `Once.APossibleResendUnderAnyFormerNameGetsTheStatus` and `Once.FormerNamesAreBoundedAndNeverEnteredAgain`. **Cost.** A replace writes one more slot, of at most 65,536.
