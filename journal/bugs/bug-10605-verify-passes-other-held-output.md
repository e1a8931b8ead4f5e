# Bug 10605: `verify` passed a standby whose held output had changed, and a client got it

- **Found by:** a model tester.
- **How it showed:** one bit flipped in a reply that a slow client had yet to read. After a switchover the client read `pay 9000` for `pay 1000`.
- **Cause:** the digest covers the image only, and nothing checked the streams.
- **Fix:** each piece of output has a checksum, which every read tests. Each connection's parked and stored bytes have a running sum. `verify`, a successor, and whatever saves a checkpoint test them. Putting them into the digest was the first plan, but a witness would have had to replay its streams, and no digest would have equalled 0.6.0's. Each copy takes its sums from entries that have just passed their own checksum, so a local test shows as much.
- **Cost:** two hashes of each epoch's output on the primary, and one pass over the stored bytes at a takeover. The bytes in the primary's own sockets, and in their queues, are not covered.
- **Tests:** `Streams.OutputThatChangesInMemoryIsNeitherSentNorSaved`, and `Streams.AConnectionsBytesAreCheckedWhereverTheyAreCut`.
