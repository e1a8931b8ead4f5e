ccr_library(ccr_test_etcd SOURCES test_etcd.cpp LINKS ccr_cli)
ccr_test(directory_test SOURCES directory_test.cpp faults_test.cpp LINKS ccr_test_etcd)
