# Bug 141: a global aligned to 64 KiB failed `create` with "Bad address"

**Found by** a model tester of guests.

**Cause.** Such a `.bss` gets a segment of its own after an unmapped gap, and the runtime copied its globals in one piece.

**Fix.** It copies them segment by segment. It needs a rebuilt guest. `create` tells the owner of a version 1 program so, and names the alignment.

**Tests.** `AddressSpace.LargeConstantsAndAlignedGlobalsHold` and `OddProgram.IsRefusedWhereVersion1WouldGetItWrong`.

**Cost.** None.
