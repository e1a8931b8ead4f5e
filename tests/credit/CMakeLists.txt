ccr_test(credit_test SOURCES credit_test.cpp model_link.cpp LINKS ccr_protocol)
