# Bug 252: a note that a full disk had refused was never written again

- **Found by:** a model tester of the operator's tools.
- **Cause:** a host tried once to save the last record of a primary or standby. If etcd was lost before the next change, plain `recover` missed that copy and refused, with every disk whole.
- **Fix:** it tries again each second, as it already did for its notes of released output.
- **Test:** `LastRecords.OneThatTheDiskRefusedIsSavedOnceItCanBe` fails without the fix.
- **Cost:** none.
