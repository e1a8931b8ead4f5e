# Bug 14301: a run from a replaced witness with no log began with a moment of now

- **Found by:** the simulator of gaps, on its first run.
- **How it showed:** A restore at the time of entry 10 gave entry 9, with no error.
- **Cause:** A run whose witness has no log gets one moment, stamped with the present, since an idle workload would otherwise have none. But a witness that was replaced says nothing of the present, and the entries that followed had earlier times.
- **Fix:** Only a witness that the record names gives such a moment.
- **Cost:** None.
- **Test:** `GapsSimulation.NoMomentIsLostWhileHostsAreOnlyAway`, seed 39.
