# Bug 2701: the archive of a workload with an address did not restore

- **Symptom:** `ccr create --from URL/NAME` said "Connection reset by peer", every time. The host had failed with "the change of connection 1 is malformed", and logged nothing. No release had it.
- **Trigger:** a client that was connected at the base's image, and active after it. So nearly every base but the first had it. By its code, `ccr recover --as` had it too.
- **Cause:** a base describes the streams only by their slots, with no table of connections. The host still applied the log's changes to that empty table.
- **Fix:** a new workload keeps none of the old connections, so `Rebuild::keep_only_slots` skips those changes. The archives were whole, and now restore. The host also logs why it made no workload.
- **Found by:** a tester, who began an archive under load. A first test had passed, since its only base came before any client.
- **Test:** `test_a_copy_starts_from_an_image_that_is_later_than_a_connection`.
