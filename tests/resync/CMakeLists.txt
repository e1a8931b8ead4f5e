ccr_library(ccr_loopback SOURCES loopback.cpp LINKS ccr_resync ccr_toy_guest)
ccr_test(resync_test SOURCES restore_test.cpp resync_test.cpp LINKS ccr_loopback)
