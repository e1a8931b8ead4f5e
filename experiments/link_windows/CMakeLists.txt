ccr_program(experiment-link-windows SOURCES main.cpp ${PROJECT_SOURCE_DIR}/tests/pacing/model_link.cpp
            LINKS ccr_pacing)
