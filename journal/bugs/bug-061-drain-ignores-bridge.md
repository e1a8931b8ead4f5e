# Bug 61: `drain` called a host empty while it had a lapsed witness

- **Found by:** a model tester of the operator's tools.
- **Cause:** it looked only at the record's primary and replicas.
- **Fix:** bridges and lapsed witnesses count, and the host itself is asked what it holds.
- **Test:** `Vacancy.ABridgeAndItsLapsedWitnessAreOnTheirHosts`, and `HostsWord.AHostIsNotEmptyWhileItMayHaveALastCopy`.
- **Cost:** a drain fails after 30 s if the host has a copy that may be the last.
