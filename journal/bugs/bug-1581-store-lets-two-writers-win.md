# Bug 1581: a store that let two writers win passed the check

- **Found by:** a tester's script on SeaweedFS 4.09, `field-s3-race-breaks-twin-archivers`.
- **How it showed:** Two archivers broke the log's chain within 16 s. Two sites could have won one claim in the same way.
- **Cause:** The check wrote one name twice in turn. That server refuses the second, but not one that overlaps the first.
- **Options:** Writes that merely start together had several winners in 2 of 60 rounds. Holding one body back until another write has ended would stall on a server that locks the name as a write begins.
- **Fixed:** Two writers send all but their last byte, wait for each other and 30 ms more, and then finish together, in up to four rounds or a second. That is certain to find a server that looks at the condition before it reads the body. One that looks afterwards is found only if its window is wide enough.
- **What failed:** Four writers in three rounds took 15 to 24 s on SeaweedFS 4.18, which makes each loser wait 2 to 3 s longer than the last. Either version refused 4.09 in 10 tries of 10.
- **Test:** `test_a_store_that_lets_writes_that_overlap_all_win_is_refused`.
