file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_test(codec_test SOURCES ${sources} LINKS ccr_codec)
target_compile_definitions(codec_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
