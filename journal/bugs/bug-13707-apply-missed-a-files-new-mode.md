# Bug 13707: apply missed a file's new mode

**Fixed.** No release had it. A model tester found it in the fix of bug 10805.

An operator made a `file` writable, and `apply` called the server unchanged, since its hash left the modes out.

The hash now covers the owner's right to write. The other bits are left out, since they vary with the umask of a checkout, and would restart servers for nothing.

`test_apply_knows_what_a_server_has_and_withdraws_the_rest` shows it.
