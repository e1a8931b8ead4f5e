ccr_library(ccr_test_etcd SOURCES test_etcd.cpp LINKS ccr_cli)
ccr_test(directory_test SOURCES api_test.cpp crowd_test.cpp directory_test.cpp event_sample_test.cpp events_test.cpp
         faults_test.cpp host_lists_test.cpp rack_follower_test.cpp reach_test.cpp restore_test.cpp sample_test.cpp
         stray_test.cpp
         LINKS ccr_test_etcd civetweb::civetweb)
target_compile_definitions(directory_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
