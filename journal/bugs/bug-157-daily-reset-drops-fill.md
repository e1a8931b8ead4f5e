# Bug 157: `--reset-at` dropped a fill that had gone to a dead gateway

- **Found by:** a model tester of the shipped guests, who killed a gateway 3 s before the reset.
- **Cause:** a session that looked connected at the reset was taken to have all that was sent. The guest hears of a dead gateway only after 5 s.
- **Fix:** that of [bug 12](bug-012-fill-lost-with-the-history.md): only a receipt frees a fill.
- **Test:** `Delivery.TheDailyResetKeepsAFillThatASilentConnectionSwallowed`.
- **Cost:** a trader gets the fills of the day's last second again, with PossResend.
