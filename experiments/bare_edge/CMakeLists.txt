ccr_program(experiment-bare-edge SOURCES main.cpp LINKS ccr_net)
