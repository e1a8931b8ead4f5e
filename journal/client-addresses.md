# Where a client's address is kept

`ccr_peer` must answer after a failover, a handover and an upgrade, with a full heap, and in a cluster that is half 0.3.2.

**How it travels.** As the data of the open event. 0.3.2 hosts pass that on and 0.3.2 guests ignore it, so no link needs a new
version, and stream offsets do not depend on who reads them. A message of its own would have had to be kept in order with the
stream, and resent with it.

| Where to keep it | Against |
|---|---|
| The host, from the events that it feeds | A new primary never saw the open. It would have to enter checkpoints, and so three stored formats. |
| The guest's heap | A full heap would lose it. |
| A new part of the image's layout | The image's size would then depend on the runtime's version. |
| Beside each slot of the connection set | 48 MiB of image, as that table leaves its smaller forms behind, and a search on every request's path would share the code. |
| **A table among the runtime's globals** | 16 MiB of image, of which only 64 KiB and 64 bytes for each open connection get memory. |

Only an open, a close and `ccr_peer` touch the table. The guest tells its host where it lies, so the host can name the client after any
crash, a hang included.
