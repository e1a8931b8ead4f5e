# Bug 5901: after an outage, one client can hold an address's guest

**Open for a client that ignores ICMP errors.** After an outage the guest must hear who has left before any new input (R7). A client that has input to resend may have a FIN in it, and only its own timer tells ([bug 1900](bug-1900-a-late-fin-passes-an-outage.md)). All others waited for that timer, for up to 125 s.

A client that is still awaited after 1 s now gets an ICMP "unreachable" every 50 ms. Linux undoes one backoff for each (RFC 6069), and resends as soon as its timer is shorter than the time that has passed. `ccr status` says `holding`, and names the client.

The price is a failed call for a client that has set `IP_RECVERR`. Its own kernel or router reports the same error in an outage of a few seconds, when the address answers no ARP. No ordinary failover sends any.

For another TCP, or behind a firewall that drops them, one of three promises must give.

| Option | What gives |
|---|---|
| Go on without it | The orders of a trader who has left can trade |
| Reset it | A live client loses its connection |
| **Wait** | The others wait too. Nothing is lost or wrong |

Tests: `Served.AnIcmpErrorUndoesAPeersBackoff` on the real kernel, `Successor.HastensAndNamesOnlyAPeerThatHoldsTheGuest`, and the expected failure `Successor.OpenBug5901APeerThatIgnoresIcmpHoldsTheGuest`.
