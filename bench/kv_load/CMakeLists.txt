ccr_program(ccr-kv-load SOURCES main.cpp LINKS ccr_load CLI11::CLI11)
