# Bug 678: apply did not notice changed files

A tester's script showed it. With a trader taken out of the credentials, `apply --upgrade` said "unchanged", and the trader traded on.

The obvious place for the files' hash is the record. But a daemon of 0.5.0 drops fields that it does not know, and notaries compare records whole. So commands keep the hash under a key of its own, with the `conversion` to which it belongs.
Files with no such note count as changed, and so does the removal of the last one, which a tester found missing. The exception is a program that `apply` cannot upgrade, which would otherwise fail every run; it gets a warning.

Test: `test_apply_gives_a_fleet_new_credentials`, which used to expect the old behaviour.
