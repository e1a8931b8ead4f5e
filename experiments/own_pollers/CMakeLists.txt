ccr_program(experiment-own-pollers SOURCES main.cpp LINKS ccr_net)
