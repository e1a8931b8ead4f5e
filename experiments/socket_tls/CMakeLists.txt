ccr_program(socket_tls SOURCES socket_tls.cpp LINKS ccr_net)
