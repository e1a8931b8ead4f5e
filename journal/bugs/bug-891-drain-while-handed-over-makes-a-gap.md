# Bug 891: a move between a hand-over and its take-back leaves a gap

- **Found by:** a tester's script, `archive-drain-while-handed-over-makes-a-gap`.
- **How it showed:** `replies` names a gap and exits 1, though no reply is missing.
- **Cause:** Old witnesses do not wait for the archive of a finished hand-over, and they had the empty entries behind its mark.
- **Open.** It loses nothing. Such a seam could count as whole if the streams did not move across it.
- **Test:** `tests/open_bugs` has that script.
