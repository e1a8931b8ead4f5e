# Bug 111: at 1 Mbit/s from the gateway a large request never arrived

- **Found by:** a model tester of the gateway.
- **Cause:** as in [110](bug-110-slow-link-to-gateway.md), at the primary. Keepalives stand behind the frame, so the gateway heard no answers either.
- **Fix:** the primary counts arriving bytes as life, and answers them as it does a keepalive.
- **Test:** the scenario `GatewayLink.InputWhoseFramesTakeSecondsIsOnlyLate`. The tester's script passed before the fix, probably because clients' windows now make its
  frames smaller.
- **Cost:** that of 110.
