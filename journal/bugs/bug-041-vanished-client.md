# Bug 41: a client that vanished with output under way was closed after 940 s

- **Found by:** earlier checks. Its trader could not log on meanwhile.
- **Cause:** TCP's keepalive stops while data is unacknowledged.
- **Fix:** `Clients::check_silence` reads how long the client's machine has not answered.
- **Test:** `ClientsTest.AClientThatVanishesWithOutputUnderWayIsClosedButNotOneThatOnlyDoesNotRead`.
- **Cost:** one system call for each client every 3 to 60 s.
