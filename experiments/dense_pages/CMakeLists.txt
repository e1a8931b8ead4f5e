ccr_program(experiment-dense-pages SOURCES main.cpp LINKS ccr_codecs)
