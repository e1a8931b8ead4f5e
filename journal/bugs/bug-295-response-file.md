# Bug 295: a response file made a guest slow

- **Found by:** a model tester who passed pkg-config's flags as `@flags`. 10,000 calls of `snprintf` took 10,071 page faults.
- **Cause:** `ccr-cc` was a shell script that looked for `-lccr-guest` among its own words. Without it, it left the instrumented library code out.
- **Fix:** the drivers are now a program, which reads arguments as the compiler does: nested response files, quotes, `-Wl,`, `-Xlinker`, and `-l` apart from its name.
- **Test:** `test_flags_are_found_however_they_are_spelled`.

A `grep` in the script would have mended the one case. The drivers needed a real parser anyway, to [link a program twice](../one-file.md).
