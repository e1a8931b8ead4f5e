file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_program(witness_test SOURCES ${sources} LINKS ccr_witness GTest::gtest_main GTest::gmock)
gtest_discover_tests(witness_test DISCOVERY_MODE PRE_TEST)  # its cases are long, so they run side by side
target_compile_definitions(witness_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
# simulated_disk.cpp sees every call that changes a file.
foreach(call open pwrite fallocate fsync fdatasync rename unlink)
  target_link_options(witness_test PRIVATE LINKER:--wrap=${call})
endforeach()
