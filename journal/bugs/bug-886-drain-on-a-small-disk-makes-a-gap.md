# Bug 886: `drain` on a small disk made a gap

- **Found by:** a tester's script, `archive-drain-on-a-small-disk-makes-a-gap`.
- **How it showed:** With 900 MiB free and no archiver, an old witness of a few MiB went at once, and the trail lacked 205 replies.
- **Cause:** It stayed only with 1 GiB free, and three times its size.
- **Partly fixed:** the fixed part of that reserve is 256 MiB. A disk that is shorter still drops the witness, and the gap is named.
- **Test:** `tests/open_bugs` has that script, with 200 MiB free.
