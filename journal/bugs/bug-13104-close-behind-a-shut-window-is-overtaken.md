# Bug 13104: after an outage, a close behind a shut window was overtaken

- **Found by:** a model tester.
- **Seen:** a client wrote 300 KB in an outage and closed. A request that came 2 s later ran first.
- **Cause:** a peer at a full window counted as one that had not left. Its FIN was still in its own send buffer.
- **Fix:** the guest first gets the ends that are known. It then gets the input of the peers that a window holds back, until each has ended or paused, and only then the others'. Its timer now waits for both. Before, it could run ahead of an end that stood behind rationed input.
- **Cost:** such a peer that is alive delays the others by 0.5 to 2 s after an outage.
- **What is left:** among several such peers, one's input may run before another's close, and so may anybody's if a backlog takes over 2 s. More parking would only move that limit: a record holds 256 KiB, which 0.6.0's replicas check, and no bound covers every send buffer.
- **Test:** `Successor.TellsAnEndBehindAShutWindowBeforeOtherInputAndTheTimer`, and the script.
