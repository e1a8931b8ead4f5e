# Bug 10906: one trader's unconfirmed fills held up all others for 70 ms at a time

- **Found by:** a model that listed [what a trader can make the matcher do](../matcher-bounds.md).
- **Cause:** a Reject or a ResendRequest searched up to 1,048,576 fills in one callback, and a Logon's doubt wrote to as many.
- **Fix:** the search already had a cursor, so it stops after 4,096 steps, and its message takes turns. A doubt is one mark: "what was sent before this Logon". The oldest fill carries the mark and hands it on, since a session's slot is full.
- **Rejected:** pointers that skip ahead, which leave the doubt's walk, and a smaller window, which would repeat fills in ordinary use.
- **Cost:** the new fields follow the fill's name, so an ordinary fill writes no more than before. After a gap fill, fills that an earlier connection sent come again even if they lie beyond a bounded ResendRequest.
- **Test:** `Waiting.ASearchOfManyFillsGoesInSlices`. `Delivery.*` and `Outages.*` hold the doubt to what it did.
