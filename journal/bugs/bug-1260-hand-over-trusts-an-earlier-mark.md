# Bug 1260: a hand-over trusted an earlier one's mark

- **Found by:** testers, whose scripts were lost, and again by reading.
- **How it showed:** A workload was handed over, taken back, and served on. The store then lost all that followed the mark. The archiver shipped nothing more, a second hand-over exited 0, and a take-over without force lacked every reply since the first.
- **Cause:** A mark at the log's end was taken for the workload's end.
- **Fixed:** Every hand-over ships up to the end that the primary names now. An archiver goes on behind a mark unless the record has that finished halt, and a reply or a later record without the halt ends the mark. A take-over in the owner's own cluster also looks at its record. [The design](../hand-over-marks.md) has the options, and what is left.
- **Test:** `test_a_store_that_goes_back_revives_no_hand_over`, `Marks.OutlastEmptyEpochsButNoReply` and `Marks.EndOnceALaterRecordLacksTheirHalt`.
- **Cost:** A hand-over that is run again needs the primary.
