ccr_program(experiment-patch-entropy SOURCES main.cpp LINKS ccr_codecs)
