# Bug 682: one trader's Logons kept all others out

- **Found by:** a model that tested as a trader. Behind 3,000 Logons with the right Password, another took 39 s.
- **Cause:** a lane was served in the order of arrival, and only a wrong Password moved anybody out of it.
- **Fix:** lanes go in rounds. A name gets one check in a round from each address, and none more once it was right. Logons amid a session alternate with the queue. Closing a Logon for a session in use without a check was rejected, since a wrong Password must be logged. See [the matcher's bounds](../matcher-bounds.md).
- **Tests:** `Passwords.AFloodWithTheRightOneDelaysNobodyElse` and `Passwords.ALogonAmidASessionTakesTurnsWithThoseThatWait`.
