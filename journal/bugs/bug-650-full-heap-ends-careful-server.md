# Bug 650: a server that coped with its full heap was ended by the layer's own need

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

It answered `full` for each failed `malloc`, and then "had no memory left for a system call".

The layer freed its reserve into the common heap, where the program took it.

## The fix

The reserve is now 4 MiB among the layer's globals, which take no memory until they are used. It also holds clients' unread input, so a full heap no longer resets them at once.
`Limits.AProgramCannotTakeTheMemoryThatItsCallsNeed` shows it.
