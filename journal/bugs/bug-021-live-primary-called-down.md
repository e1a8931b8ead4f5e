# Bug 21: `status` said `down` of a live primary behind a slow link

- **Found by:** the black-box check.
- **Cause:** a host that did not answer within 750 ms counted as dead.
- **Fix:** while such a host keeps itself listed in etcd, the state is `unknown`, and `--check` exits with 3. A refused connection, or a lapsed listing, is still `down`.
  Waiting longer would only move the limit, and the replicas may be behind the same link as the primary.
- **Test:** `Status.IsUnknownWhileAListedHostIsOnlySlowToAnswer`. `HostsWord.StatusCallsASilentPrimaryDownOnlyOnceItsHostIsUnlisted` runs the whole command. Both fail without the fix.
- **Cost:** a fifth word in `state`. A frozen host that nobody can succeed is `unknown` for 5 s.

## Two wrong reasons, with the right state

- **Cause:** a host's first stalls were called a full link, since both only make answers late. And a host that was being avoided after a failure counted towards `no host has room`, as if it held a copy.
- **Fix:** where only late answers are known, the reason and `throttled` name both causes. Placement names a host that it passes over as such.
- **Tried:** on paper, naming the link alone once stalls have had time to show. A host reports only stalls that add up, and ones of 45 ms in each 90 look like a slow link for good.
- **Test:** `SteadyWriter.LateAnswersAreNotBlamedOnTheLinkAlone`, `Patience.AHostThatIsPassedOverIsNotSaidToLackRoom`, `ThrottleTest.LateAnswersAloneDoNotProveAFullLink` and `Requests.AHostThatIsOnlyShunnedIsNotSaidToLackRoom` fail without the fix.
  The simulator's stalls never looked like a full link, so its test uses a slow one. On a real cluster, stalls of 45 ms under a light load gave the old reason, and give the new.
- **Cost:** a link that really is full gets the same two-fold reason.
