ccr_program(experiment-write-trackers SOURCES main.cpp LINKS ccr_base)
