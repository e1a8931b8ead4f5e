# Bug 701: an archiver that was cut off undid its twin

- **Found by:** a tester's script, `archive-cut-off-archiver-undoes-its-twin`.
- **How it showed:** One of two archivers got only 503. The sound one had a gap after 2 to 6 bursts, and the lag flipped between both reports.
- **Cause:** The last hold and the last report won. A stale hold is past the log limit, so it held nothing.
- **Fixed:** A hold never moves back within a generation, and only damage takes a lag back. A hold also lapsed up to a segment before its limit, and no longer does.
- **A gap that is not this bug:** On busy cores the script once lacked 10 replies. It takes 0.7 s without an upload for "all is stored", and so may start a burst of 12 MiB while the last is still on its way, which is past its limit of 16.
  With the twin dead and that order forced, 3 runs of 3 lacked 6 to 16 replies. The gap is small since the upload under way still arrives. Eleven runs of the script itself, six at once on one or two cores, lacked none.
- **Test:** `Health.ATwinThatKnowsLessTakesNothingBack` and `Following.AStaleReaderDoesNotUndoItsTwinsHold`.
