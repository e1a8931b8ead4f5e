# Bug 6601: a fill that was ahead of its log could take another history

- **Found by:** `LosesNothingOnADiskThatIsAlsoFullSlowAndFailing`, in about one run of fifteen. A fill had blocks as of entry 111, and a log that ended at 102. The test went on with other entries from 103.
- **Cause:** a fill saved its manifest without waiting for its log, and a block's `as_of` is an index with no term. A replay skips the entries up to it, whoever wrote them. `Store::truncate` guards that index, but here nothing was truncated.
- **In the product, by reading:** no record names such a witness. But a forced recovery extended it with stopgap logs or a bridge, across terms, and could then call it safe. It was never shown on a cluster.
- **Wrong guesses:** merges that were put off, since each failure followed one; and then that only the test could go on from such a copy.

| Option | Verdict |
|---|---|
| Take only entries of the term that filled it | That term is stored nowhere. The checkpoint may be of an earlier one, and a fence raises the log's. The plan would need it too |
| Only refuse it in `Store::open` | Misses a host that never restarted |
| Return at once, and save the manifest when the log gets there | The replica would still call itself whole meanwhile |
| **End the fill only once the log is durable up to `exact_from`** | Chosen. A standby has always waited so, and every primary allows ten minutes for that answer |

- **Fix:** `Store::finish` waits, until its copy ends or a minute passes without an entry. A truncation during a fill fails the store. Such a copy of an earlier release does not open, and no plan extends one that an old host reports. That deleted the state from the host, and its cases from recovery.
- **The trap:** [bug 211](bug-211-force-takes-unfinished-fill.md) had rejected the wait, since a long fill throttles the very entries that it would wait for. The last block now lifts that throttle, as the manifest used to.
- **Price:** force no longer uses a recruit whose primary died between its last block and its last entry. The manifest's sync now follows the log's, also within an upgrade's pause.
- **The same kind, by reading:**

| Blocks ahead of a log | Why they meet no other history |
|---|---|
| A merge, whole or in steps | It takes only released entries, and [none before the fill's are](bug-2601-early-merge-releases-a-fills-entries.md) |
| A renewal | It waits for the release, and compares the position and the term |
| A standby's resync | It is whole only once it has applied the last entry, and applied entries are never dropped |
| An old image as a recruit's | Pages are kept by their hashes, or by a moment that has the entry's checksum |
| A backup, a salvage, `recover --as` | Each is a replay to an entry at or past `exact_from`, or fails |
| An archive's base | It comes from a witness that a record has named, whose entries only force drops. Force begins a new run, and a base serves one run |

- **Tests:** `FillAheadOfItsLog.*`, and the two `Bug6601…` tests of recovery. The power-loss trials no longer end early, and their fills now race their logs.
