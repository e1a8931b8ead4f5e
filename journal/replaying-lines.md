# Replaying a log of lines

## The problem

On machines of three cores, a matcher of 256 MiB with a log of 700 MB took 7 to 8 s to restore, and 12 to 22 s to verify. A fleet's return after a power cut waits for the first, and every merge does the work of the second.
The guess was cache misses in applying the lines. But a standby applies the same entries in a fifth of that time.

A restore and a witness both share the image out among threads, and so asked the decoder for changes of one page each. A request's sixteen lines became fifteen patches, each with a header, byte masks, a place in a list and its own checks. The witness then gave all that to zstd for its scratch files.

## What each change gains

`ccr-replay-bench` on three cores of Intel Xeon, three runs in turn. The log had 460 MiB, from two million requests by address. Cells are seconds of CPU, and in brackets the median time taken.

| | Restore | Verify | Backup | Scratch files, MiB |
|---|---|---|---|--:|
| Patches | 4.7, 5.3, 5.5 (2.0) | 12.0, 13.3, 14.4 (5.9) | 14.5, 12.9, 15.0 (7.4) | 341 |
| `LineBins`: an entry's lines are regrouped by part of the image, and stay lines | 2.7, 2.5, 2.9 (1.0) | 8.2, 7.8, 9.0 (4.2) | 8.8, 9.1, 10.5 (4.9) | 324 |
| And `PiecePacker`: scratch files hold [split lines](split-lines.md), and not zstd's frames | 2.9, 2.6, 2.8 (1.1) | 6.1, 6.2, 6.2 (3.4) | 6.2, 7.1, 6.8 (4.3) | 300 |

Decoding into bins takes 0.48 µs a request, and into patches 0.58. So nearly all of the first gain is in what follows the decoder.
Merges were not timed. They share the verify's code, unless they leave pages out, and then still use patches. So do the entries that a fill overlaps.

| Not built | Why |
|---|---|
| Packed words or LZ4 for the scratch files | More scratch, on a disk that is shorter than the cores |
| A verify that applies the log to a whole image in memory | It would cost what a restore does, but a witness's host need not have that memory |
| Dropping the lines that the arena overwrites | A hash table for each of them. Not tried |
