# Bug 5: `delete` and `recover --force` destroyed data unasked

- **Found by:** earlier checks.
- **Cause:** without a terminal they skipped their question, and `delete` went on if no host could check its secret.
- **Fix:** they need `--yes`, and some host must accept the secret before a delete.
- **Test:** `test_without_a_terminal_nothing_is_destroyed_unasked`, and `Commands.AWrongSecretChangesNothingEvenIfNoHostAnswers`. That one used to demand a delete with
  every host dead.
- **Cost:** scripts need `--yes`, and a delete needs one running host.
