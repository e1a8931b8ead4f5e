ccr_library(ccr_append_load SOURCES append_load.cpp LINKS ccr_base CLI11::CLI11)
ccr_program(ccr-witness-bench SOURCES main.cpp workload.cpp LINKS ccr_append_load ccr_witness)
