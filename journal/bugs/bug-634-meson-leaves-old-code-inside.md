# Bug 634: a rebuilt shared library left old code in the guest

- **Found by:** a tester's script. After `ninja` in a Meson project, an upgrade served the old answer.
- **Cause:** The build system does not know that the program also depends on the library's `.a` file, and does not link it again.
- **Fix:** A note records the hashes of both files, and whatever command reads the program refuses it if one has changed ([but for an earlier release](bug-861-rollback-is-refused.md)). Libraries in `/usr/lib` are exempt, since they differ between the machine that builds and the one that deploys.
- **Since then:** that check has gone. [The program takes the guest's archive](bug-633-links-another-version-of-a-library.md), so the two cannot differ.
