# Bug 1265: `delete` dropped replies that no archive had

- **Found by:** testers.
- **How it showed:** With the record lost or in doubt, it only warned. For a successor whose archiver had never run, it said nothing.
- **Cause:** It waited only for the archives in a sealed record, and only an archiver put them there.
- **Fixed:** It refuses in the first case, unless it has `--forget-archives`. A take-over under the archive's name enlists the archive itself, which also makes its witnesses keep their log.
- **Test:** `test_delete_refuses_while_it_cannot_ask_for_the_archives`, and `test_going_back_by_force_is_no_hand_over`.
