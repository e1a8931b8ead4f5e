# Bug 294: lld made a guest that crashed

- **Found by:** a model tester with `-fuse-ld=lld`. The link and `create` passed, the program had 256 MiB, and its first `snprintf` jumped to address 0.
- **Cause:** the runtime's linker script and its use of `--wrap` rely on GNU ld. gold and mold refused them, but lld read them in its own way.
- **Fix:** the link flags choose GNU ld, which comes with every compiler that ccr supports. `ccr-cc` and `ccr-c++` put that choice last, so a project may keep its `-fuse-ld`.
  If a plain compiler is still made to use another linker, the script begins with a command that lld refuses.
- **Test:** `test_another_linker_gives_way_or_refuses`.

A script for each linker was not an option: mold has no `SECTIONS`, and gold no `INSERT`.
