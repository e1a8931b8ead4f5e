ccr_test(load_test SOURCES arrivals_test.cpp cadence_test.cpp histogram_test.cpp ledger_test.cpp order_flow_test.cpp
                           session_test.cpp
         LINKS ccr_load)
