ccr_test(fix_test SOURCES fix_test.cpp LINKS ccr_fix)
