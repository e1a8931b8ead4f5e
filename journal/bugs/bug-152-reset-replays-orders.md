# Bug 152: after the daily reset, an engine that kept its numbers had its orders traded again

Found by a model tester of the clients, with an unmodified QuickFIX whose session day ended at another time than the matcher's.

**Cause.** The matcher took the engine's high number for a gap from 1, and asked for all of it. The orders came with PossDupFlag and in sequence, so they were entered.

**Fix.** A resent request whose OrigSendingTime is before the reset gets a BusinessMessageReject. The engine's clock may be two minutes ahead, so one from the two minutes after it is treated as a PossResend.
Refusing a day's first Logon with a high number was rejected: an engine that has reset also uses up numbers while it cannot connect.

**Test.** `DailyReset.DoesNotRepeatTheOrdersOfAnEngineThatKeptItsNumbers`. **Cost.** An order that was in flight at the reset must be sent anew.
