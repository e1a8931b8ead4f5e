# Bug 6106: a standby kept the only host with room for a far witness

- **How it showed:** a workload stayed `unprotected` for as long as it was watched, beside a host with memory and a small disk.
- **Cause:** the new witness went on the standby's disk, and in that pair only the witness ever moved.
- **Fix:** if no other host has room for the witness, the standby moves. It does not move back, since the far witness is there.
- **A wrong guess:** that the ranking of hosts says who has room. A host that overcommits passes it with one free byte, and then refuses.
- **Test:** `test_a_standby_leaves_the_only_host_with_room_for_the_far_witness`.
