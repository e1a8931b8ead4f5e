# Bug 384: an image could be ahead of its own log

- **Found by:** reading. Neither case was seen on a cluster.
- **A fill** copies blocks with changes that are not released yet, and may end before any batch marks those entries as staying. After a power cut, `ccr recover` could cut them to make way for a later term's stopgap log. The image would then mix two histories.
  A store now fails rather than cut below the index at which it is exact.
- **A renewal's** manifest looks like a fill's. If the batch with its last entries was damaged, the copy opened as an unfinished fill: neither whole nor lost. Plain `recover` would then wait for it beside a sound witness. It now counts as damaged, as after a merge.
- **Tests:** `StoreTest.TakesNoOtherHistoryThanItsFillHasSeen`, `Renewing.AnImageWhoseLastEntriesAreLostIsDamaged`.
