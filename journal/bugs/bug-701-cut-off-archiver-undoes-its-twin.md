# Bug 701: an archiver that was cut off undid its twin

- **Found by:** a tester's script, `archive-cut-off-archiver-undoes-its-twin`.
- **How it showed:** One of two archivers got only 503. The sound one had a gap after 2 to 6 bursts, and the lag flipped between both reports.
- **Cause:** The last hold and the last report won. A stale hold is past the log limit, so it held nothing.
- **Fixed:** A hold never moves back within a generation, and only damage takes a lag back. A hold also lapsed up to a segment before its limit, and no longer does. On busy cores the script can still show a gap: it then starts a burst before the last is stored, which is past the limit.
- **Test:** `Health.ATwinThatKnowsLessTakesNothingBack` and `Following.AStaleReaderDoesNotUndoItsTwinsHold`.
