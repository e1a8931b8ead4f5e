# Bug 10502: the moments between two resizes never got a base

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** After a resize and an upgrade with the archiver stopped, `--until` refused every moment between, though the lag was 0.4 s.
- **Cause:** Bases were taken only for the last era, from its most advanced witness, and the lag looked only at that era.
- **Fix:** A `Surveyor` finds each era whose first moments have no base, and a `Mender` takes one from its oldest witness, named or replaced. That witness keeps its image until then. See [holes in an archive](../archive-holes.md).
- **Cost:** Replaced witnesses stay until the next era's first base is stored.
- **Test:** `GapsSimulation`, `test_each_era_gets_a_base_from_its_oldest_witness`, and the script.
