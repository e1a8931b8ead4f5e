# Bug 150: an upgrade took place after its command had reported a failure

- **Found by:** a model tester of the operator's tools.
- **Cause:** the host learnt late that its caller had gone.
- **Fix:** the command bars the upgrade in the record before it denies it.
- **Test:** `HostsWord.AnUpgradeWhoseHostIsLostIsBarredBeforeItIsDenied`, and the scenario `Upgrade.ThatItsCommandHasBarredNeverLands`. Each fails without its part of the fix.
- **Cost:** a field in the record.
