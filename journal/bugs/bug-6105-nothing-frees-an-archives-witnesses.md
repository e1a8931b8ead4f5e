# Bug 6105: nothing freed the witnesses that were kept for an archive

- **Found by:** reading, after [bug 886](bug-886-drain-on-a-small-disk-makes-a-gap.md).
- **Cause:** three. R11 deletes a copy only while two others work, which those that fill the disks may prevent. The copy asks to close only under such a record. And an archive's lag does not shrink while replies are held.
- **Fix:** a host notes in the folder that R11 has let the copy go, and which entry had been released by then. Without an archive it would have been deleted at that moment. From then on it needs only a running primary, and archives that have that entry or are forgotten. The host closes it. A recovery that names it again erases the note.
- **Test:** `test_witnesses_kept_for_an_archive_go_though_a_successor_is_lost`.
