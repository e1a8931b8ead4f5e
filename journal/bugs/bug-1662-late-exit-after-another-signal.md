# Bug 1662: a signal that asks for no end can cause one

**Partly fixed.** Reading found it, and Debian's memcached shows it.

`ccr signal cache USR1` exits with 0. memcached takes that as a shutdown and exits at its next tick, with every key. TERM would have needed `--force`, since it has written no file.

An exit in the signal's own callback is now undone, as `SaveRecord.AnotherSignalEndsAProgramOnlyIfItHasAFile` shows. A later one is kept. [Dying servers](../dying-servers.md#other-signals) has the options and their prices.
