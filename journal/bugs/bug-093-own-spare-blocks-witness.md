# Bug 93: a workload's own dropped witness kept its new witness out

- **Found by:** a model tester who followed leads.
- **Showed:** On a host with disk for one copy, a pause of 1.5 s left the workload unprotected for good.
- **Cause:** As in [bug 92](bug-092-own-spare-blocks-standby.md), for the disk.
- **Fix:** The dropped witness counts as free once another is recorded. Its host asks `Custody`, and waits for the folder to go before the fill.
- **Test:** `test_a_dropped_witness_makes_room_for_its_successor` in `tests/system/test_tight_hosts.py`.
- **Cost:** Protection returns only after the bridge has given way to a witness on another disk, which takes 30 s or 64 MiB, and then a second fill. Until then the old copy is the bridge's base. If no other disk has room, it stays.
