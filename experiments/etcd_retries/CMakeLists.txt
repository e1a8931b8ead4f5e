ccr_program(experiment-etcd-retries SOURCES main.cpp LINKS ccr_test_etcd)
