ccr_test(copy_test SOURCES address_intake_test.cpp batching_test.cpp bookings_test.cpp clock_vote_test.cpp host_stops_test.cpp event_ration_test.cpp memory_budget_test.cpp memory_storage_test.cpp publisher_test.cpp rejoin_test.cpp repair_turns_test.cpp restart_doubts_test.cpp restores_test.cpp rework_test.cpp scrubber_test.cpp spill_test.cpp state_clock_test.cpp wait_watch_test.cpp LINKS ccr_copy ccr_loopback)
target_compile_definitions(copy_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
ccr_test(open_epoch_test SOURCES open_epoch_test.cpp LINKS ccr_copy ccr_test_host)
add_dependencies(open_epoch_test ccr-probe-guest)
