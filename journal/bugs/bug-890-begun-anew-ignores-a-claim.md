# Bug 890: a host ignored the claim of an archive that was begun anew

- **Found by:** a tester's script, `archive-begun-anew-ignores-a-claim`.
- **How it showed:** After `--forget` and a new archive at the URL, a claim did not halt the site while etcd was down.
- **Cause:** The host dropped reports with fewer claims than it remembered.
- **Fixed:** A report of a lost claim always counts.
- **Test:** `Health.ATwinThatKnowsLessTakesNothingBack`.
