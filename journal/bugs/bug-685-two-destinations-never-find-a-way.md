# Bug 685: a program that tried two peers in turn got the wrong gateway for each

- **Found by:** a tester, on a real cluster.
- **Seen:** each peer admitted one of two gateways, and 40 dials of 40 were refused.
- **Cause:** there is one route, and every failure moved it, in step with the program.
- **Fix:** a failure that follows one at another destination moves the route only half of the time, by a hash of the dial's id. A route for each destination would need a new runtime in every guest, since the guest picks the slot before the primary sees the destination. Any fixed pattern of moves has a pattern of dials that defeats it.
- **Test:** `Redial.FindsAWayToEachOfTwoDestinationsThatAreTriedInTurn` and `Redial.FindsAWayThoughTheOtherDestinationIsDown`.
- **Cost:** while several destinations fail, the number of tries has no fixed bound.
