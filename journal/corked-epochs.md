# Corked epochs

This goes on from [the-burst-again.md](the-burst-again.md).

## The problem

A guest that [logs lines](lines.md) closes its epoch at 3,000 of them, which is 220 of the matcher's requests. In a burst that is 450 epochs a second, where the tick asks for 60 to 100.
Each one woke the primary, three replicas and two gateways, and took its own sends and syncs. By the CPU at ticks of 2 and 4 ms, a round of those costs about 0.5 ms.

| Option | Verdict |
|---|---|
| Longer epochs | Replies cannot quote lines of an earlier chunk. Not built. |
| The guest publishes, but does not wake the host | Acknowledgements wake it anyway, and each chunk that it then takes brings more of them. Not built. |
| The guest keeps the ring's end to itself for a while | If it died, the image would have epochs that the host could neither take nor undo. Not built. |
| **The guest marks the place in the ring from which the host is to wait** | Chosen. The host ignores the mark of a dead guest. |

The cork comes out when the epoch would have closed but for its size, after eight epochs, or when a callback publishes a chunk. So no reply waits longer than in one long epoch.
