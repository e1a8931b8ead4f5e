# Bug 13307: `apply` missed a file that `cp` had replaced

**Fixed.** A model tester found it in 0.6.0.

After `ccr cp` had raised a limit, `apply` called the server unchanged. The cause and the fix are those of [bug 11004](bug-11004-apply-misses-a-kept-variable.md).

`test_apply_knows_what_a_server_has_and_withdraws_the_rest` shows it.
