ccr_program(ccr-reference-cache SOURCES main.cpp LINKS ccr_codec)
