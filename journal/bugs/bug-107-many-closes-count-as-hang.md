# Bug 107: a dead gateway's closes counted as one hung callback

- **Found by:** a model tester of the gateway.
- **Cause:** one event closed all of a gateway's connections, in one turn of the guest.
- **Fix:** the host reads the guest's set of connections from its image, and feeds one close for each, in batches of about 50 ms. That also mends programs of runtime
  version 1. The gateway is retired first, and an orphan stream holds its slot meanwhile, so that no later primary serves it half closed. The runtime also counts a turn
  for each `ccr_on_close`, for a callback that closes many.
- **Test:** `test_a_dead_gateways_closes_are_no_hang_and_let_others_in`, for both runtimes, and `test_a_timer_is_not_blamed_for_the_closes_that_it_asks_for`.
- **Cost:** other clients' input may now come between those closes, past the first 64.
