# Bug 6306: `protected` stands though no host has room for a new witness (open)

- **Found by:** [an aimed fault](../aimed-faults.md). There is no spare host, and the standby's disk has 30 MiB free.
- **Effect:** after one host's death the stopgap log fills, and replies wait until there is room. That took 2 to 3 s there. The test writes 60 MiB of noise first, and then gets 2.5 MiB more confirmed. Nothing is lost.
- **Cause:** a standby is [ready](../../docs/rules.md#when-a-standby-is-ready) with room for a log of a sixteenth of its host's largest image. Such a log only bridges the fill of a new witness, and the state does not ask whether any host could take one. Once the log is full, W6 holds replies.
- **Why it is open:** it was found late, and a fix changes what `protected` means. [The promise](../../docs/promises.md) names the limit meanwhile.
- **Not chosen:** to release on one disk when the log is full, which [lost replies](../two-disks.md).
- **Not built:** to show `unprotected` while no host beside the witnesses' has room for one. That only warns, and many workloads would count the same room. To reserve the room would end the wait, for a third image of disk for each workload.
- **Test:** `tests/open_bugs` shows it.
