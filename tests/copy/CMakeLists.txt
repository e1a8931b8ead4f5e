ccr_test(copy_test SOURCES clock_vote_test.cpp last_records_test.cpp notebook_test.cpp spill_test.cpp wait_watch_test.cpp LINKS ccr_copy)
target_compile_definitions(copy_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
