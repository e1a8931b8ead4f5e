# Bug 679: an upgrade that forgot a flag opened the matcher

A tester's script showed it. The new program took its openness from its own arguments alone.

The check of [bug 676](bug-676-open-by-default.md) is in the function that all starts and loads share, so such an upgrade fails, and the old program goes on.

Test: `test_apply_gives_a_fleet_new_credentials`.
