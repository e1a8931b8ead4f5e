# Bug 10901: orders of traders who had left traded after a power cut

- **Found by:** a model tester. A bid waited behind its trader's resend, and the site lost power. When it returned, the bid filled the offer of another trader who had gone too, despite `--cancel-on-disconnect`.
- **Cause:** `on_close` ran the connection's waiting input before it withdrew anything, and so before the other dead connections' closes. After a load, it also ran everybody else's.
- **Fix:** with that flag, a closed connection's waiting requests are dropped. They have used no number, so the next Logon asks for them. A restore drops them at once, and no close works off another connection's input.
- **Tests:** `WaitingToDisconnect.*`.
