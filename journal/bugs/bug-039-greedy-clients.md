# Bug 39: one client's flood of large reads delayed the others by up to 28 s

- **Found by:** earlier checks.
- **Cause:** a gateway passed on whatever any client had sent, however much output that asked for.
- **Fix:** windows and turns, as [greedy-clients.md](../greedy-clients.md) describes.
- **Test:** `TurnsTest`, and `ClientsTest.ARequestOvertakesAnotherClientsBurst`.
- **Cost:** a client that reads large values gets a sixth of the speed while others are served. It also caused [52](bug-052-connection-starves-behind-backlog.md) and
  [142](bug-142-reader-behind-is-unheard.md).
