ccr_program(experiment-link-windows SOURCES main.cpp ${PROJECT_SOURCE_DIR}/tests/credit/model_link.cpp
            LINKS ccr_protocol)
