# Bug 440: a server's reset reached its peer as an orderly end

**Fixed** before any release had it.

## What happened

A server closes with `SO_LINGER` of 0 to say that what it sent is not whole. stunnel does so when its other side fails. The layer kept that option among those that "only tune TCP",
so the peer read a part of the stream, and then end of file. A client that the layer itself dropped, with its input unread or before `accept`, saw the same.

A program that made each call both on Linux and as a guest showed it.

## The fix

A guest may send `kBroken` before its close, and the gateway then writes what the socket takes, and resets it. Every close that the program did not ask for is such a one.
Connections within the program reset as Linux's do, also for unread input. `test_a_reset_passes_each_way` and the case `odd_sockets` check it.
