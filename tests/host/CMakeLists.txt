ccr_test(host_test SOURCES metronome_test.cpp LINKS ccr_host)
