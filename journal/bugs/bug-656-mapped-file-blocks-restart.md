# Bug 656: a server with a mapped file could not restart in the same memory

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A sparse mapped file had no room in the new program, and a dense one could not be mapped again.

Each mapped page was carried over as data. And to map a file that has pages takes twice their room for a moment.

## The fix

Holes stay holes. A file that was mapped is loaded into a mapping, which the new program's `mmap` takes over as it starts. A program of 0.5.0 does not say which those are, so its restart may need a larger `--memory`.
`test_a_mapped_file_needs_no_more_room_in_a_restart` shows it.
