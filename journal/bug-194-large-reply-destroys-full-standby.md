# Bug 194: a large reply destroys a standby that has no memory and no disk to spare (open)

- **Found by:** a model tester of the core, once, with a reply of 64 MiB.
- **Cause:** `Replica::apply_through` must keep the output until a gateway confirms it, and fails the copy if it can neither hold nor spill it.
- **Tried:** a draft keeps such output in the entry that brought it. It was not finished.
- **Test:** none yet.
