ccr_program(experiment-disk-roofline SOURCES main.cpp LINKS ccr_base)
