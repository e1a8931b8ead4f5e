# Bug 119: with `-flto` and `fesetround`, every `throw` crashed

**Found by** a model tester of guests.

**Cause.** After link-time optimisation GNU ld adds library objects behind `crtend.o`, and `.eh_frame` loses the zero that ends it. Any static program has this fault, but ccr demands static linking.

**Fix.** `ccr-guest.ld` puts a zero after `.eh_frame`, whichever object comes late. It needs a rebuilt guest.

**Test.** `AddressSpace.ExceptionsAreCaughtAfterLinkTimeOptimisation`.

**Cost.** Four bytes.
