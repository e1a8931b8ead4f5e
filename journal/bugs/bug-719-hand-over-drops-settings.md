# Bug 719: a hand-over dropped settings

- **Found by:** a tester's script, `archive-hand-over-drops-settings`.
- **How it showed:** A planned move undid `ccr set --hang-limit 90s`, with no warning.
- **Cause:** Only bases had the spec.
- **Fixed:** Headers carry what `set` can change, and a restore takes those of its moment. The mark takes them from the halted record.
- **Test:** `Times.HaveTheirOwnSettings`, `test_hand_overs_that_overlap_all_end_and_carry_the_settings`.
