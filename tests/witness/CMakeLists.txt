file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_test(witness_test SOURCES ${sources} LINKS ccr_witness ccr_resync)
target_compile_definitions(witness_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
# simulated_disk.cpp sees every call that changes a file.
foreach(call open pwrite fallocate fsync fdatasync statvfs rename unlink)
  target_link_options(witness_test PRIVATE LINKER:--wrap=${call})
endforeach()
