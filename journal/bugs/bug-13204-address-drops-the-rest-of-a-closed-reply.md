# Bug 13204: an address dropped the rest of a closed reply, though its client kept reading

- **Found by:** a model tester.
- **Seen:** a client that read 500 bytes a second was reset after 12 of 30 MB.
- **Cause:** a closed connection was reset after two minutes in which nothing was acknowledged. Linux reopens a window only when a sixteenth of its buffer is free.
- **Fix:** those two minutes count only against a peer that has acknowledged the FIN. The socket itself gives up on a silent machine, and stored output has its own bound.
- **Cost:** a peer that is alive and never reads keeps its connection, as at a gateway.
- **Test:** `Windows.AClosedConnectionOutlastsAPeerThatDoesNotRead`, and the script.
