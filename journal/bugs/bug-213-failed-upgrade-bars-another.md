# Bug 213: an upgrade that failed before it began ended one that was running

- **Found by:** a model reader of the code.
- **Cause:** a failed command bars any swap that may still be on its way, and the bar ends whichever upgrade runs. It was set after every error but one, though an unfit program, a refused upload or an unreachable host leave no swap to bar.
- **Fix:** the host marks errors that come before the upgrade begins, and the command sends nothing to a primary that has not just answered it. Neither is barred.
- **Tried:** on paper, a bar that names one attempt. Two failed commands could overwrite each other's, and a denied upgrade would go on.
- **Test:** `test_an_upgrade_that_cannot_begin_leaves_a_running_one_alone` fails without the fix. `HostsWord.AnUpgradeThatWasNeverSentBarsNoOther` and `AnUpgradeWhoseProgramIsNotTakenBarsNoOther` cover the other ways.
  `AnUpgradeWhoseHostIsLostIsBarredBeforeItIsDenied` lost its host before the command began. It now loses it just before the request, and demands the same.
- **Cost:** a new flag in a host's errors. A command that is interrupted, or loses its link, still bars, since it cannot know. The upgrade that this ends fails cleanly.
