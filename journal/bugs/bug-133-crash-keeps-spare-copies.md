# Bug 133: after a crash, dropped copies were never freed

- **Found by:** a model tester of leads.
- **Cause:** a restart cleared the record's `settled`, which only a change of replicas sets.
- **Fix:** a restart in place keeps it, since it changes neither the primary nor its replicas.
- **Test:** the scenario `Crashes.KeepNoDroppedCopyAlive`.
- **Cost:** none.
