ccr_test(base_test SOURCES buffer_pool_test.cpp core_seeker_test.cpp file_test.cpp log_test.cpp
                           memory_limit_test.cpp peer_errors_test.cpp priority_test.cpp LINKS ccr_test_etcd)
target_link_options(base_test PRIVATE -Wl,--wrap=fsync)
