# Bug 200: hosts that returned with a new name and address could not vouch for a witness

- **Found by:** a model tester of the new fixes.
- **Cause:** the [roll call](bug-008-rolled-back-disk.md) looked only at the recorded address, and for the recorded name.
- **Fix:** it also asks other hosts of the rack, and knows the right one by a note that a recorded copy wrote. A last record alone would not do, since a dropped standby has one too. A host of 0.3.2 has no notes, so there both hosts must return, as the changelog says.
- **Test:** `test_hosts_with_new_names_and_addresses_vouch_for_a_restarted_witness`.
- **Cost:** up to three more requests in a round, while no recorded host answers.
