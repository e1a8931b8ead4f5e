ccr_test(gateway_test SOURCES clients_test.cpp ports_test.cpp LINKS ccr_gateway)
