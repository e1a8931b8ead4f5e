# Bug 637: a child's append had its parent's lines inside

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

Of 500 records that a child appended by one `writev` each, over 300 were torn.

A child's call went to its parent in pieces, and the parent's threads ran between them.

## The fix

Up to 64 KiB go as one piece. For more, with `O_APPEND`, the parent gathers the pieces and writes them at once. The case `forked_appends` of `LikeLinux` shows it.
