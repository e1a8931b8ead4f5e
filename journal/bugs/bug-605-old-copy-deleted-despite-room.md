# Bug 605: a witness's old copy was deleted before its successor was whole

- **Found by:** a tester's script.
- **How it showed:** a dropped witness's host returned, and deleted its copy to make room. Power failed in the fill and cost the primary's disk, and no copy was left.
- **Cause:** a copy that was thought to be in the way needed only one successor.
- **Fix:** [one rule](../two-disks.md) decides every deletion, and want of room is no reason.
- **Test:** `test_a_dropped_witness_stays_though_it_is_in_the_way`, `Deletion.OneWitnessAndALaggardDoNot`, and the mutation `delete-under-one-witness`.
