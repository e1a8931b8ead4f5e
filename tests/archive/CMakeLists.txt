file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_test(archive_test SOURCES ${sources} LINKS ccr_host)
target_compile_definitions(archive_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
