# Bug 730: a witness that is full of merged log never opens again

- **Found by:** a tester's script.
- **How it showed:** a slow backup filled the last witness's disk. Replies stayed stopped after the backup had ended.
- **Cause:** only the end of a merge freed segments, and a store that has failed starts none. It waited for room that only it could make.
- **Fix:** that of [bug 732](bug-732-slow-backup-fills-the-disk.md) keeps the disk from filling. Besides, segments are freed once their reader has ended, and a failed store that has such segments opens again at once.
- **Tests:** `LittleRoom.AWitnessThatFailedWithMergedLogGoesOnOnceItIsOpenedAgain`, and those of bug 732.
