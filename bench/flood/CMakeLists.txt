ccr_program(ccr-flood SOURCES main.cpp LINKS ccr_load ccr_net CLI11::CLI11)
