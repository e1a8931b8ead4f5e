# Bug 2601: a merge made a fill's entries pass for released

- **Found by:** the power-loss test of merges in steps, in one run of three.
- **How it showed:** after a restart, a witness gave an entry as released that its primary had not released. A takeover that dropped that entry would then have failed a check.
- **Cause:** a restart takes every entry that the image needs for released, unless the image is still the first fill. A merge that ended before the fill's last entry made it a later image. That once needed half a log limit during one fill, and a short disk made it likely.
- **Fix:** no merge begins until the fill's last entry is released on the disk.
- **Test:** `NoMergeMakesTheEntriesOfAFillPassForReleased`.
