# Bug 690: an upgrade that copied the heap dropped waiting Logons

- **Found by:** a model that tested as a trader. 220 of 300 traders heard nothing, and were disconnected.
- **Cause:** a waiting Logon and the input behind it were saved as one partial message, or not at all if they were longer.
- **Fix:** version 6 of the saved state has the queue, in its order. Which addresses have guessed wrong is learnt anew. See [the matcher's bounds](../matcher-bounds.md).
- **Tests:** `Passwords.AnUpgradeKeepsAllThatWaitsBehindALogon`.
