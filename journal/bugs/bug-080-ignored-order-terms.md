# Bug 80: orders traded despite their ExpireTime, StopPx or PriceType

Found by a model tester of the known bugs.

**Cause.** Seven tags were refused, and all others ignored.

**Fix.** The dictionary lists what is honoured or only describes, and what may only have its default. All else is refused, and so is a Price on a market order.

**Tests.** `Terms.OneThatWouldNotBeHonouredIsRefusedByItsTag` and `Terms.DescriptionsAndDefaultsAreTaken`.

**Cost.** An engine that sends such a field out of habit, Currency for one, must leave it out.
