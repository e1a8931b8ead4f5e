ccr_test(control_test SOURCES ranking_test.cpp requests_test.cpp LINKS ccr_test_etcd)
