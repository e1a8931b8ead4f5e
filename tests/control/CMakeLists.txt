ccr_test(control_test SOURCES chores_test.cpp devices_test.cpp disk_map_test.cpp guest_logs_test.cpp moves_test.cpp ranking_test.cpp requests_test.cpp
                              spare_room_test.cpp starvation_test.cpp steal_test.cpp
         LINKS ccr_host ccr_test_etcd)
target_compile_definitions(control_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
