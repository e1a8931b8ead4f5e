# Bug 10904: orders that had waited behind a resend all traded in one callback

- **Found by:** a model tester. 25,000 orders of 32 fills each held a bystander for 3 s, also when their trader disconnected.
- **Cause:** up to 32 fills were free, since a gateway paces ordinary input. Nothing paces input that waits in the guest. `on_close` had no bound at all, and [bug 10903](bug-10903-waiting-work-runs-in-one-callback-and-halts.md) removed the timer's.
- **Fix:** in the line every fill is charged. A close takes turns only until the credit is overdrawn, and leaves the rest to the next Logon's ResendRequest.
- **Rejected:** keeping a closed connection in the line until it is done. Its session could not log on meanwhile.
- **Cost:** without `--cancel-on-disconnect`, a trader that leaves with a long backlog must resend it. It had no answer to any of it.
- **Tests:** `Waiting.SmallOrdersPayForEveryFill` and `Waiting.ACloseTakesOneSliceAndTheNextLogonAsksForTheRest`.
