# Bug 266: a `verify` without the standby let `switchover` keep the primary's state

- **Found by:** a model tester of the fix for [257](bug-257-outreach-settles-dispute.md).
- **Cause:** that refusal needs the witness to be noted as having outvoted the primary. A comparison of only two copies noted nobody.
- **Fix:** a witness that alone answered, and differs, is noted too.
- **Test:** `Outvoted.NorAfterAComparisonThatTheStandbyMissed` fails without the fix.
- **Cost:** if the standby only failed to answer, `switchover` refuses until another `verify`.
