# Bug 34: both replicas are cut off just as one takes over

- **Found by:** the simulator.
- **Cause:** the swap leaves only the standby and the witness in the record. If both are cut off then, the old primary is whole and in reach, but may not go on.
- **Not fixed, and no safe fix exists** for a cut in both directions. Every takeover has a last step, after which the successor may release. Take two runs that are alike until that step. In one, both replicas are cut off at once.
  In the other they first release a reply, to a gateway that is cut off with them. The old primary, etcd and the other gateways see the same in both, and going on would lose that reply. A second swap to confirm the first only moves the last step.
  `ccr recover --force` is the way out, and says what it risks.
- **Notaries do not change that.** The home witness can go on until the swap that sets it aside is sealed. From then on the notes say how far replies may have gone, so a laggard that reaches them could prove that it has everything.
  But that swap's own floor is already past it, and under load the next note follows within one sync. To win those milliseconds, a laggard would have to depose a primary before it knew whether it could succeed it. That was not built.
- **What was narrowed:** [164](bug-164-stale-answer-is-company.md) led to the same state from a cut that began long before the swap.
- **Test:** `OpenBug.Number34AStandbyGoesDeafAsItSwaps`, expected to fail.
