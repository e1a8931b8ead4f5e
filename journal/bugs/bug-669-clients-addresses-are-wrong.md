# Bug 669: every client of IPv6 was 0.0.0.0 to a server on IPv4

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

Bans, limits and audit logs could not tell those clients apart.

The layer gave such a client to the listener, and had no address of its family for it.

## The fix

It is a hash of the real one, in the reserved 248.0.0.0/5. To refuse them, as Linux does, would have cut off clients that are served today.
`Clients.RemoteOnesNeverPassForLocalOnesOrForEachOther` shows it.
