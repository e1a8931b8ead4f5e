# Bug 676: the matcher admitted anybody by default

A tester's script showed it. With no flag, a stranger logged on as an absent trader and canceled its order.

The matcher now starts only with `--credentials` or `--open`.

Test: `test_apply_gives_a_fleet_new_credentials`.
