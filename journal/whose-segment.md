# Whose segment is it?

The filter kept segments by their ports, and drew conclusions from them before the kernel had tested anything (bugs 10201 to 10203, 10205 and 10206).

## Late copies

A keeper now gives a segment back only while its gate is that of the same connection. That is not enough: a standby catches segments with no gate at all, and a deposed primary's gates may be of connections that have since been replaced.

| How a successor could tell | Verdict |
|---|---|
| A trailer with the connection's number | A full segment would pass the MTU |
| That number in place of the ACK | A standby does not know it |
| TCP timestamps | They are declined, and the record has none |
| **The ACK must lie in this connection's output** | Built |

A muted successor has yet to repeat its output, and so had allowed 64 MiB either way. But no peer can have had more than the checkpoint holds, or less than the SYN. And a new connection's numbers begin beyond those of the last one on its ports, whose record outlasts any kept segment. What is left is TCP's own risk: an older connection whose ACK and sequence number both fit by chance.

A test of reused ports hung once in a dozen runs, with its last FIN unacknowledged. My first guess was the new checksum arithmetic, and 1,800 further connections showed nothing. By reading, an owner recalls its own SYNs in its first 64 ms, and an earlier connection's then took the ports from one that had ended but not yet said so. A recalled SYN now displaces no record.

## Urgent bytes

| Option | Verdict |
|---|---|
| Let the kernel skip the byte | The owner cannot count what was skipped without a race, and a second mark turns the first into input |
| Record the marks | 0.6.0 refuses a field that it does not know, so no upgrade could go host by host |
| Park nothing beyond a mark | A client would be held by a guest that does not read |
| **Move the record's first number of the peer on by one** | Built. Offsets stay the guest's, and 0.6.0 goes on rightly from such a record |

The filter notes a mark in one of sixteen slots before the socket has the byte, and drops the segment if none is free. A client that sends a second urgent byte before the first has arrived may have that one taken for input, as on Linux.

## Checksums

Only the rollback was reported, but a damaged ACK could as well say that a peer was heard, or had our FIN. Having the owner confirm each would need a round trip for every handshake. So the filter sums those segments itself, unless the card or the kernel has. An open connection's other segments cost nothing more.

A rollback cannot demand a sequence number in the window, since the peer's input may be as far ahead as its ACK. It needs the same ACK twice, the second time with no data and after a probe.

## Recalls

A proof that covers the term could be repeated once to each keeper that had not seen it. So a keeper names a challenge, and takes it once. Whoever can steal the MACs of both hosts can still read the answer, as it could the clients' own packets.

No recall passes between 0.6.0 and this release: its keepers have the bugs above, and its askers' proofs are worth nothing.
