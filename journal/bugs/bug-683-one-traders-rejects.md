# Bug 683: one trader's Rejects stopped everybody's resends

- **Found by:** a model that tested as a trader. After 20,000 Rejects of fills, newest first, a resend had no answer in 20 s.
- **Cause:** each walked the session's fills, and charged that to the credit that all resends share. The debt had no floor.
- **Fix:** the debt is at most 16 ms, and whoever runs it up waits for a turn. See [the matcher's bounds](../matcher-bounds.md).
- **Tests:** `Conduct.RejectsOfFillsNewestFirstLeaveNoDebtToOthers`.
- **Cost:** such a trader gets its copies slowly.
