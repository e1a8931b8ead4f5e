# Bug 210: a dropped standby at the primary's old address vouched for a rolled-back witness

- **Found by:** a model tester of the core, beside the fixes of 199 and 200.
- **Cause:** at a recorded address, the roll call took any host with a last record for the recorded one, renamed. Only the search among strangers asked for a note.
- **Fix:** one rule for both. A host of another name counts only with a note that a recorded copy wrote, or with a later record.
- **Test:** `test_a_dropped_standby_at_the_primarys_address_vouches_for_nothing`. Without the fix the witness restores.
- **Cost:** a renamed host that has no note, as before the first reply, no longer vouches. It then takes the other host, a gateway or `ccr recover`.
