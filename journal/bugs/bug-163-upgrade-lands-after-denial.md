# Bug 163: an upgrade whose swap was unanswered was denied, and then took place

- **Found by:** a model tester of the operator's tools.
- **Cause:** the command barred an upgrade only if its host had not answered.
- **Fix:** it bars every one that it sent, unless another was under way. At first that made the next upgrade fail, since the primary read the bar only after it had begun. So the request carries the count.
- **Test:** `HostsWord.AnUpgradeThatItsHostCallsFailedIsBarredToo`, and the scenario `Upgrade.ThatFollowsABarredOneAtOnceLands`.
  Each fails without its part of the fix, and `test_a_failure_leaves_the_old_program_untouched` does if the command leaves the count out.
- **Cost:** one swap after a failed upgrade.
