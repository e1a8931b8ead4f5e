# Bug 261: a program in memory could not run under `vm.memfd_noexec=1`

- **Found by:** a model reader of the fix for [99](bug-099-dead-disk-no-replicas.md).
- **Cause:** with that setting a file in memory is executable only on request. So a host whose disk had died could start no guest.
- **Fix:** it asks, and goes without where the kernel is too old or refuses.
- **Test:** `ProgramInMemory.IsExecutableWhereThatIsNotTheDefault` fails without the fix.
- **Cost:** none. With the setting at 2 the system forbids it: such a host still sends the program to others, but starts no guest until its disk works.
