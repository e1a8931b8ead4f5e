# Bug 841: remote clients got the site that a server kept for 127.0.0.1

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

nginx had a public site, and one for administrators on 127.0.0.1 and the same port. A remote client got the second.

Each client of a wildcard listener had the local address 127.0.0.1. And of several listeners on a port, the first was taken.

## The fix

A listener on loopback comes last, and a remote client's local address is one that IANA keeps for dummies. `Clients.RemoteOnesNeverPassForLocalOnesOrForEachOther` shows it.
