file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_test(protocol_test SOURCES ${sources} LINKS ccr_protocol)
set_source_files_properties(entry_sample_test.cpp stream_connections_test.cpp PROPERTIES COMPILE_DEFINITIONS
                            CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
