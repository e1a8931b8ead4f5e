# Bug 642: an ifunc resolver could read and write its host's files

- **Found by:** a tester's script. A resolver read a file of the host, and made another.
- **Cause:** The guest confined itself, and libc runs resolvers before that.
- **Fix:** The host [installs a filter](../confinement.md) before `exec`.
- **What that left:** such code could read any link's target, and kill processes of the host's user. The host now [decides those two calls](../confinement.md) itself.
- **Cost:** a thread in each host, and a descriptor for each guest.
- **Tests:** `Confinement.EarlyCodeGetsNoFileSocketProgramOrBreak`.
