# Bug 13706: a refused cp made apply restart a server

**Fixed.** No release had it. A model tester found it in the fix of bug 13307.

`cp` marked the server's files as unknown before it asked, and left that mark after a refusal. `apply` then failed, until a restart.

It now puts the former note back, unless the file may have been written, or another command has written the note since. A guest with no `main` is not marked at all.

`test_apply_knows_what_a_server_has_and_withdraws_the_rest` shows it.
