# Bug 883: a restart of both witnesses' hosts left a gap

- **Found by:** a tester's script, `record-restarted-witnesses-leave-a-gap`.
- **How it showed:** both hosts were killed and started again. No disk was lost, but the trail had a gap of 0.1 s, and lacked a reply.
- **Cause:** the standby took over, and filled new witnesses from its own last entry. The old ones never got that entry, and perhaps not the few before it, so no log led from the archive's end to the new ones. Nor did the archiver wait for a former witness that was away.
- **Fixed:** as a primary begins a fill, its host keeps the entries that it has in memory, up to 16 MiB, and 64 in all. Their checksums join an old witness's log to the new one's. The archiver waits up to 30 s for a former witness before it accepts a gap. At first it waited only for a host that did not answer. The soak then filled both disks, whose witnesses reopened 0.3 s too late.
- **Test:** `test_the_loss_of_both_witnesses_hosts_leaves_no_gap`.
