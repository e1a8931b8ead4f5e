# Bug 11001: an empty list in a fleet's file took the default

**Fixed.** A model tester found it in 0.6.0.

A test workload had `connect = []`, `publish = []`, `env = {}` and `file = []`. It got production's from `[defaults]`, dialled its exchange and had its token.

A flag counted as given once CLI11 held a value for it, and an empty list gives it none. `FlagFiller` now remembers each flag that a source has named. The same mistake let the top of a configuration file show through an empty list in a command's table. The fix costs nothing.

`Fleet.AnEmptyListHidesADefault` and `CommandLine.AnEmptyListInACommandsTableHidesTheOneAtTheTop` show it.
