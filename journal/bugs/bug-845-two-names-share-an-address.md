# Bug 845: two names of `--connect` got one made-up address

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A dial of the second name reached the first one's peer.

The address was 27 bits of a hash of the name.

## The fix

A name whose number is taken gets the next. `Dials.TwoNamesWithOneHashStayApart` shows it.
