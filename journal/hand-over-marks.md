# When a hand-over's mark can be trusted

A mark at the log's end lets another site take over without force. It is true only while the old site is halted, and that is a fact of the record. A take-back ends it by appending a claim, so anything that hid the log's newest objects made an old mark true again.
Testers lost replies that way, and reading found bugs 1260 to 1262. The options were weighed by reasoning, and only the chosen ones were built.

## At the old site

| Option | Against it |
|---|---|
| Give each halt an id, in the record and the mark | 0.5.0 drops a record's unknown fields, and hand-overs that overlap each raise the one count that it keeps |
| A hand-over first voids any mark by a claim | A repeat would defeat a take-over that is under way, and two would defeat each other |
| **Always ship to the primary's end, and keep the mark only behind entries with no output** | A repeat needs the primary, and adds an object |

The last removed the special cases for a mark that exists already. It also mends a store with no command, since a plain archiver follows the same rule.

## At the new site

It has only the store.

| Option | Against it |
|---|---|
| A take-back deletes an object that the take-over needs | Only `--keep` needs the right to delete, and a lost object would forbid the take-back |
| An empty object behind each claim | The newest objects tend to go together |
| **A copy of each claim, in a folder of its own** | One more listing at each look for the log's end |

The copy also tells a writer whether a damaged last object was a claim, and so whether it may go on behind it.

A whole store that is rolled back to the hand-over, or a copy from then, is byte for byte one that was never taken back. No reader can tell them apart, so the manual says to take over from the live store. The old site's archiver ends such a mark within seconds.
