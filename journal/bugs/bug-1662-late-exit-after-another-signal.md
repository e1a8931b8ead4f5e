# Bug 1662: a signal that asks for no end can cause one

**Fixed, as far as bug 840 allows.** Reading found it, and Debian's memcached shows it.

`ccr signal cache USR1` exits with 0. memcached takes that as a shutdown and exits at its next tick, with every key. TERM would have needed `--force`, since it has written no file.

An unasked exit of a program with no file is now a crash. In the signal's own callback it is undone, as `SaveRecord.AnotherSignalEndsAProgramOnlyIfItHasAFile` shows. A later one halts the workload with its memory (`SaveRecord.ALateExitWithNoFileIsACrashToo`), and nothing can serve that. [Dying servers](../dying-servers.md#other-signals) has the options and their prices.
