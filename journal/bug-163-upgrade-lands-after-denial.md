# Bug 163: an upgrade whose swap was unanswered was denied, and then took place

- **Found by:** a model tester of the operator's tools.
- **Cause:** the command barred an upgrade only if its host had not answered.
- **Fix:** it bars every one that it sent, unless another was under way. At first that made the next upgrade fail, since the primary read the bar only after it had begun. So the request carries the count.
- **Test:** `HostsWord.AnUpgradeThatItsHostCallsFailedIsBarredToo`, and the scenario `Upgrade.ThatFollowsABarredOneAtOnceLands`.
- **Cost:** one swap after a failed upgrade.
