# Bug 275: a full matcher needed more heap after an upgrade than before

- **Found by:** a model tester of the clients. After an upgrade to the same program fewer traders could log on, and with 3000 symbols the upgrade was refused.
- **Cause:** a book that begins in a full heap takes a slot of 192 bytes. At a load the heap is still empty, so each took a page, and the later orders cut into the reserve.
- **Fix:** the saved state says how many pages each book has, and the load gives it just those.
  A second tester found the same with the indexes of orders and accounts, which a full heap keeps from growing. They now get no more buckets than they had.
  The index of sessions may still grow at a load, by under 16 bytes a session.
- **Tried:** on paper, no pages at a load. A price level then takes a whole slot, so deep books would need more heap than before.
- **Test:** `FullHeap.AnUpgradeNeedsNoMoreOfIt`. Without the fix 392 traders log on where 673 did. `FullHeap.AnUpgradeGivesTheIndexesOnlyTheRoomThatTheyHad` was seen to fail too.
- **Cost:** the saved state has version 4, with a sample, and an earlier matcher refuses it. A state of an earlier version loads as it did.
