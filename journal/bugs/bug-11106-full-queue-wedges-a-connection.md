# Bug 11106: a packet that the successor's own queue dropped wedged a connection

- **Found by:** a model tester.
- **Seen:** after a failover onto a full link, up to nine of 24 clients heard nothing more.
- **Cause:** while a socket catches up, the filter lowers each ACK to the end of what it has seen leave. The device's queue comes after the filter. When that drops a segment, Linux counts it as unsent, and discards every ACK for it.
- **Fix:** each segment that leaves sets that number afresh from the socket's own SND.NXT. A socket has caught up only once that has passed the inherited output.
- **Cost:** such a drop costs one of the socket's timers, as a loss on the wire does.
- **Test:** `GateTest.LowersAnAckToWhatTheSocketHasSentThoughItsQueueDroppedMore`, and the script.
