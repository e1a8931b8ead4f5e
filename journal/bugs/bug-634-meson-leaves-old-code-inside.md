# Bug 634: a rebuilt shared library left old code in the guest

- **Found by:** a tester's script. After `ninja` in a Meson project, an upgrade served the old answer.
- **Cause:** The build system does not know that the program also depends on the library's `.a` file, and does not link it again.
- **Fix:** A note records the hashes of both files, and whatever command reads the program refuses it if one has changed ([but for an earlier release](bug-861-rollback-is-refused.md)). Libraries in `/usr/lib` are exempt, since they differ between the machine that builds and the one that deploys.
- **Tests:** `test_another_version_of_a_library_is_refused`, and `test_a_release_outlasts_the_next_build_in_its_folder` for a library that is stripped as it is installed.
