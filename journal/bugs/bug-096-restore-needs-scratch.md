# Bug 96: a witness with too little free disk could never restore

- **Found by:** a model tester of disks.
- **Cause:** A restore sorted the log through scratch files as large as the log. Reading on showed four more needs for room, each of which failed the witness: a merge, the `record` file, a new segment for the restore's term, and the 16 MiB that a failed witness waited for.
- **Fix:** Scratch files stop 64 MiB short of a full disk, and the image is then built in memory, 256 MiB at a time, with one pass over the log for each part. Backups, `verify` and merges gain the same. A merge without room is put off and shrinks the image again. A record without room holds back entries, and nothing else. Terms use the slack at a segment's end. A full witness reopens once nobody offers it entries. Streaming the entries to the new primary would be faster, but would help neither merges nor a host of 0.3.2.
- **Test:** `tests/witness/full_disk_test.cpp`, and in `tests/system/test_restores.py` the two tests of a full disk.
- **Cost:** Without scratch files, up to 256 MiB of memory, and up to 64 readings of the log for 16 GiB. The slack holds two or three terms. A lapsed witness with no room for its bridge's entries was [bug 214](bug-214-full-lapsed-witness.md).
