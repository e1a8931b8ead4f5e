# Bug 20: `protected` stood while a gateway reached neither primary nor standby

- **Found by:** the black-box check.
- **Cause:** a gateway told only the primary of what it could not reach, and to the primary a gateway that is cut off looks dead.
- **Fix:** a gateway that has not heard the primary for 700 ms tells the replicas, and they pass that on. The state is then `unprotected`, with that reason, for as long as it lasts. A switchover is still allowed, since it may be the cure.
  The replicas' `wanted` flag would have needed no message, but a gateway also greets them when the guest is merely slow.
- **Test:** `Protected.EndsWhenAGatewayReachesNeitherPrimaryNorStandby`, `EndsWhenAnIdleGatewayIsCutFromThePrimary` and `OutlastsAGatewaysStall` in the simulator.
- **Cost:** none. A gateway that reaches no copy at all cannot be told from a dead one, and changes no state.
