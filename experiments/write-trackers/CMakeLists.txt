ccr_program(ccr-write-trackers SOURCES main.cpp LINKS ccr_base)
