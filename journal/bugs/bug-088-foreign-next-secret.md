# Bug 88: another user's `.next` file was taken as the secret

- **Found by:** a model tester of the gateway, in a shared folder.
- **Cause:** `F.next` and `F.old` were read whoever owned them.
- **Fix:** a file, and a link to it, must belong to root, the process's user, or the first owner of `F`. That is checked before and after reading, and for `F` too.
  `doctor` looks at all three files.
- **Test:** `Security.AnotherUsersFileIsNoSecret`, and `test_secrets.py::test_doctor_names_a_next_secret_that_others_may_read`.
- **Cost:** a file of any other owner is now ignored. The manual already asked for the owner of `F`.
