ccr_program(experiment-fault-paths SOURCES main.cpp LINKS ccr_base)
