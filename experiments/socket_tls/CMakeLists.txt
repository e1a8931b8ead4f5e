ccr_program(experiment-socket-tls SOURCES main.cpp LINKS ccr_net)
