# Bug 164: a standby that reached no host deposed a live primary

- **Found by:** the simulator, in 12 of 300 seeds of one scenario, once [18](bug-018-protected-while-standby-is-cut.md) had the witness asked more often.
- **Cause:** any answer of the witness after the last heartbeat counted as company, even one from just before the cut. The standby then took over alone, and nobody was served until the cut healed.
- **Fix:** an answer counts only if it comes once the primary has been silent for 150 ms.
- **Test:** `Protected.AnAnswerFromBeforeACutIsNoCompany`. It fails without the fix.
- **Cost:** none.
