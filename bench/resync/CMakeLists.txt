ccr_program(ccr-bench-resync SOURCES main.cpp LINKS ccr_loopback CLI11::CLI11)
