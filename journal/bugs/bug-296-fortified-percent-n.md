# Bug 296: a correct guest aborted under _FORTIFY_SOURCE=2

- **Found by:** a model tester whose guest formatted with a constant `%n`. libc ended it with "%n in writable segment detected", which was false.
- **Cause:** libc reads `/proc/self/maps` to see whether the format is constant. It does without after `ENOENT` or `EACCES`, but the sandbox gave `EPERM`.
- **Fix:** every refused path now gives `EACCES`: `open`, `stat`, `access`, `readlink` and `getcwd`. That is what Linux gives for a file that a process may not reach, so libraries expect it.
- **Test:** `AddressSpace.AFortifiedFormatMayCountWhatItWrote`.

`ENOENT` would have done for libc too. But a guest could then take a forgotten `--file` for an optional file that is absent, and run on its defaults.
As on any system without `/proc`, a `%n` in a format that is writable now passes unchecked.
