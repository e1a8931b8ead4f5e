# Bug 642: an ifunc resolver could read and write its host's files

- **Found by:** a tester's script. A resolver read a file of the host, and made another.
- **Cause:** The guest confined itself, and libc runs resolvers before that.
- **Fix:** The host [installs a filter](../confinement.md) before `exec`.
- **Still open:** such code can read the target of a symbolic link, which libc needs to.
- **Tests:** `Confinement.EarlyCodeGetsNoFileSocketProgramOrBreak`.
