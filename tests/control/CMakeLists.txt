ccr_test(control_test SOURCES chores_test.cpp guest_logs_test.cpp moves_test.cpp ranking_test.cpp requests_test.cpp starvation_test.cpp
                              steal_test.cpp
         LINKS ccr_host ccr_test_etcd)
