# Bug 13806: a late take-back had lost an address's clients

**Found by** a model tester. After 100 s of a hand-over an idle client was reset, and a waiting one got no reply.

**Cause.** An address that is given up answers no ARP, so peers cannot answer its probes. Both the socket's keepalive and ccr's own limit counted that silence.

**Fix.** Keepalive is off while the address is given up, and ccr's limit counts from the take-back. Answering ARP until a rival is heard was rejected, since a missed announcement would leave two owners.

**Cost.** A peer that dies during the halt is noticed only after it. A kernel still gives up on output that stays unacknowledged, at either end.

**Test.** Its script in tests/fixed_bugs, which takes 100 s.
