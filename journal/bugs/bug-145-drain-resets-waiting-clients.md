# Bug 145: draining a gateway reset clients that waited behind a full window

- **Found by:** a model developer, while fixing [112](bug-112-new-clients-starve.md).
- **Cause:** a paused listener accepted nobody before it was closed.
- **Fix:** it is woken first.
- **Test:** `ClientTurnsTest.ADrainResetsNoClientThatWaitsToBeAccepted`.
- **Cost:** none.
