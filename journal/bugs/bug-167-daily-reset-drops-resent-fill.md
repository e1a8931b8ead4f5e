# Bug 167: `--reset-at` dropped an old fill whose resend had not been read

- **Found by:** a model tester of the shipped guests.
- **Cause:** the reset took a sent fill to have arrived if its trade was two minutes older than the trader's last message, however late it was sent.
- **Fix:** that of [bug 12](bug-012-fill-lost-with-the-history.md): only a receipt frees a fill.
- **Test:** `Delivery.TheDailyResetKeepsAnOldFillWhoseResendWasNotRead`.
- **Cost:** none beyond that of bug 12.
