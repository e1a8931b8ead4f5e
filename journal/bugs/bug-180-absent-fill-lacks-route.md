# Bug 180: a fill made while its trader was away lacked the Logon's routing fields

- **Found by:** a model tester of the shipped guests.
- **Cause:** the history's copy was made when there was no Logon to take them from, and a resend sent it as it was.
- **Fix:** a resend makes each kept fill anew, as it did only once the history had dropped it.
- **Test:** `Routing.AFillMadeWhileAwayTakesThatOfTheLogon`.
- **Cost:** none.
