ccr_program(experiment-real-heaps SOURCES main.cpp word_model.cpp LINKS ccr_codec)
