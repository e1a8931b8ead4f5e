# Bug 74: with `-mcmodel=medium`, large constants read as garbage

**Found by** a model tester of guests. All 40,000 entries of a table were wrong, from the start.

**Cause.** GNU ld puts `.lrodata` after `.bss`. The image's layout looked only at writable segments, so the thread block and the heap were mapped over it.

**Fix.** The globals reach to the end of the last segment of any kind. Host and guest both compute the layout, so the host keeps the old one for programs of runtime version 1. `inspect_new_program` refuses a new workload whose runtime would cover or overlook a segment: constants above a version 1 program's globals, code among the globals, writable data below them, or anything at the runtime's addresses.

**A first try** passed the script, but only because `create` gave up: every parked guest crashed. libc takes the rest of the program's last page for its tunables, and that page was read-only.

**Tests.** `AddressSpace.LargeConstantsAndAlignedGlobalsHold`, which fails over, and `OddProgram.*`.

**Cost.** Such constants are now part of the image. It needs a rebuilt guest. A running workload of version 1 keeps its wrong constants.
