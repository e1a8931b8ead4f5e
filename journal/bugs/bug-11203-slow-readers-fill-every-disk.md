# Bug 11203: slow readers fill every disk

- **Found by:** a tester's script.
- **How it showed:** three clients of an address fell 40 MiB behind each, on disks of 200 MiB. Nobody was served again, even after they had left.
- **Cause:** each merge writes their stored output into a new manifest, for which nothing kept room. So merges were put off, and the log took the rest.
- **Fix:** the primary [books its checkpoint](../room-for-the-checkpoint.md) with each witness, and resets the slowest client at an eighth of the smaller disk's share.
- **Tests:** `BookingsTest`, `LittleRoom`, and the script in `tests/fixed_bugs`.
- **Its cost:** a disk of the manual's least size keeps about 60 MiB of slow clients' output, and the documented 1 GiB needs 8.
