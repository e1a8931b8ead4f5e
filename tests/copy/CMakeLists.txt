ccr_test(copy_test SOURCES clock_vote_test.cpp notebook_test.cpp wait_watch_test.cpp LINKS ccr_copy)
