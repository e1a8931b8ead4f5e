# Bug 385: after `ccr set`, a forced recovery could choose a shorter copy

**Fixed** before any release had it. It was found by reading.

`recover --force` ranks a copy of the record's own program above a longer one, since a rehearsed upgrade leaves copies too. It told them apart by comparing whole `Spec`s.
But a copy keeps the `Spec` with which it was made. After `ccr set`, each older copy passed for a rehearsal's, and lost to any that was made since, even a laggard. The replies between the two were given up needlessly.

Now only the fields that identify an image are compared, by the function that `current_spec` uses.
