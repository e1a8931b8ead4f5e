ccr_test(legacy_test SOURCES last_records_test.cpp rules_test.cpp LINKS ccr_witness)
target_compile_definitions(legacy_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
