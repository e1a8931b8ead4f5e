ccr_program(ccr-fault-paths SOURCES main.cpp LINKS ccr_base)
