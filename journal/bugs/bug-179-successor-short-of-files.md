# Bug 179: a successor with room only for the inherited sockets took over, and served nobody

- **Found by:** a model tester of the clients and connectors.
- **Cause:** it took the token once it had the sockets, but opens its links only after that.
- **Fix:** it first checks that it can open 24 more files, and 4 for each workload. A first draft kept a share of the limit free, which says nothing of how many links there will be.
- **Test:** `test_gateways.py::test_a_successor_takes_over_only_with_files_to_spare_for_its_links`, which tries each limit until one is accepted.
- **Cost:** a gateway that is full under a very low limit needs a higher one for its successor.
