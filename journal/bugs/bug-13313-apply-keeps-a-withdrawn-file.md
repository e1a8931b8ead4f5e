# Bug 13313: `apply` left a withdrawn file in a server

**Fixed.** A model tester found it in 0.6.0.

A key was taken off a fleet's `file` list. `apply --upgrade --restart` exited with 0, and later called the server unchanged, though the key still admitted its owner.

A restart removed only the withdrawn files of a folder that it was given again. One by `apply` names all that the program is to have, so it now removes each unchanged `--file` that it lacks, as it does variables. Files from `ccr cp` stay, since no fleet's file could name them.
A program that 0.6.0 linked does not tell those two kinds apart as it ends. So a file that was last given to such a program stays.

`test_apply_knows_what_a_server_has_and_withdraws_the_rest` shows it.
