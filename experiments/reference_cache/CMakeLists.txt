ccr_program(experiment-reference-cache SOURCES main.cpp LINKS ccr_codec)
