ccr_test(base_test SOURCES file_test.cpp LINKS ccr_test_etcd)
target_link_options(base_test PRIVATE -Wl,--wrap=fsync)
