# Bug 112: busy senders kept any new client from being accepted

- **Found by:** a model tester of the gateway.
- **Cause:** readers took all the room that a release freed, before the listener was looked at.
- **Fix:** a paused listener goes first whenever there is room.
- **Test:** `ClientTurnsTest.ANewClientIsAcceptedThoughAnOldOneTakesAllNewRoom`.
- **Cost:** one `accept` for each release while the window is full.
