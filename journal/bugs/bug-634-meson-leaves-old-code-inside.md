# Bug 634: a rebuilt shared library left old code in the guest

- **Found by:** a tester's script. After `ninja` in a Meson project, an upgrade served the old answer.
- **Cause:** The build system does not know that the program also depends on the library's `.a` file, and does not link it again.
- **Fix:** A note records the hashes of both files, and whatever command reads the program refuses it if one has changed ([but for an earlier release](bug-861-rollback-is-refused.md)). Libraries in `/usr/lib` are exempt, since they differ between the machine that builds and the one that deploys.
- **A wrong turn:** bug 633's fix deleted the check, since a program and its guest now have one archive. But then both stayed old, and the upgrade went through. A program that 0.5.0 had linked still differed from its guest, too. So the check is back.
- **Not chosen:** a symbol in the `.so` that changes with its code. Meson would link the program again, but without waiting for the archive, or building it for `ninja PROGRAM`. The note would then vouch for an old archive, where it now refuses.
- **The price:** until it is removed and linked again, such a program runs the old code by itself too, as in `meson test`.
- **Tests:** `test_a_program_that_its_build_has_left_behind_is_refused` and `test_so_is_one_that_was_linked_before_its_archive`.
