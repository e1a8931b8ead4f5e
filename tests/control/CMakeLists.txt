ccr_test(control_test SOURCES moves_test.cpp ranking_test.cpp requests_test.cpp LINKS ccr_test_etcd)
