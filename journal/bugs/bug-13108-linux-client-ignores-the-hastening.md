# Bug 13108: after an outage a plain Linux client was not hastened, and held all the others

- **Found by:** a model tester.
- **Seen:** nobody was served for 9 s after a cut of 15 s, if a client that pipelines had missed its last ACK.
- **Cause:** Linux resends what is unacknowledged as one segment. The probe acknowledged a part of that, which frees no room to send and zeroes the count of retransmissions. ICMP errors undo a backoff only while that count is not zero, and only if they quote the oldest unacknowledged number.
- **Fix:** a record remembers, in memory, where its input ended at the last eight changes. A restore replays the entries that made those. After an outage a successor says only the oldest of them that lies within a segment, and quotes each in its errors. It gives the true ACK once the peer resends, or after a second.
- **Cost:** 64 bytes for each record, and up to nine errors in place of one.
- **A first version** held the ACK from peers that were gone, too. Their resets had that old number, which the socket ignores, and the simulator found a guest that waited for them. Such a reset now ends the hold.
- **Not chosen:** quoting every number within a segment, which takes thousands of packets for each peer.
- **What is left:** a peer that missed more than eight ACKs within one segment still waits for its timer, as in bug 5901.
- **Test:** `Successor.HastensAPeerThatMayHaveMissedAnAckBeforeItGivesThat`, and the script.
