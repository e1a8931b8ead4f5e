# Bug 13804: a twin archiver of 0.6.0 gave an open gap away

**Found by** a model tester. It followed the new archiver past a gap, and reported no lag. The witnesses that could fill the gap were deleted when their hosts returned.

**Cause.** Hosts believed whichever twin had got further.

**Fix.** Once an archiver has named gaps, a host takes no progress from reports that say nothing of gaps. A primary's host that is still on 0.6.0, or that has restarted and heard only the old twin, believes it as before.

**Cost.** An archive with gaps needs a new archiver, or its lag grows.

**Test.** `Health.ATwinThatKnowsOfNoGapsCannotVouchForOne`.
