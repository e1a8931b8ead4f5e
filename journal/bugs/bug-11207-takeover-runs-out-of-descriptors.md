# Bug 11207: a takeover runs out of descriptors

- **Found by:** a tester's script.
- **How it showed:** five protected addresses had 900 clients each, on hosts that may open 4,096 files. One host's death reset about 620, and could leave the survivor unable to reach any other.
- **Cause:** each address got a quarter of its primary's limit, and a standby booked nothing.
- **Fix:** [one budget for each host](../room-for-the-checkpoint.md#descriptors), in which standbys book too. The primary refuses a client for whom either host has no room, and an event says which.
- **Tests:** `DescriptorBudget`, `BookingsTest`, and the script in `tests/fixed_bugs`.
