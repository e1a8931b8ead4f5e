ccr_program(experiment-witness-append SOURCES main.cpp LINKS ccr_append_load ccr_witness)
