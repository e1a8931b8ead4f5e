# Bug 6102: one host's frozen disk delayed other workloads' repairs by half a minute

- **Cause:** a host that is storing a program or a witness keeps saying that it works, so each asker waited its full 10 s. One round of placement may ask a host three times.
- **Fix:** before it takes a replica or a restore, a host that has not synced in the last 2 s tries that, on another thread. It refuses all who ask once that write is 2 s old. A disk that is only slow passes at the next try.
- **Not chosen:** to skip a host that has timed out. Each asker would still pay the first 10 s, and the host may be the only second disk.
- **Test:** `test_a_host_whose_disk_has_stalled_refuses_a_copy_at_once`.
