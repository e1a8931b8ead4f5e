# Bug 184: one blip had a slow gateway's output sent again and again

- **Found by:** a model tester of the gateway.
- **Cause:** after 700 ms of silence a gateway greets the primary again, and repeats that until it is welcomed. The Welcome stood behind 4 MiB of output, and each Hello had the primary queue all of that once more. A reply that was due after 18 s took 108.
- **Fix:** the primary resends only if it has lost the link, or if the gateway has sent input since its last Hello and is still at the same offset, which means a gap. A gateway that gets output in order is connected again. The reply takes 20 s.
  A first try resent at any second Hello from one offset. TCP's own backoff outlasted the 2 s between them, and the reply took 37 s.
- **Test:** `TwoGateways.ABlipOnASlowLinkHasNothingSentTwice`. It fails without the primary's part, and `OutputInOrderConnectsAGatewayWhoseWelcomeStandsBehindIt` without the gateway's.
- **Cost:** one more round trip if a link is replaced before the primary has seen it close.
