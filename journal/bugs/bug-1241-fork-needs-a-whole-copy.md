# Bug 1241: `fork` fails once a server's data takes half of `--memory`

**Open.** A model's review of the manual listed it. Redis then refuses writes until `ccr resize`. Nothing is lost.

The image is shared memory, which Linux does not copy on write, so a child copies all of it: see [fork.md](../fork.md). To drop the check would let a host run out of memory instead.
A child that fetched pages on demand would need less. That has not been tried. `tests/open_bugs` shows the bug.
