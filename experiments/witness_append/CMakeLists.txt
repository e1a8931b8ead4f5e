ccr_program(ccr-append-ways SOURCES main.cpp LINKS ccr_append_load)
