ccr_program(etcd-retries SOURCES main.cpp LINKS ccr_test_etcd)
