file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_test(notary_test SOURCES ${sources} ../witness/simulated_disk.cpp LINKS ccr_notary ccr_test_etcd)
target_compile_definitions(notary_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
# simulated_disk.cpp sees every call that changes a file.
foreach(call open pwrite fallocate fsync fdatasync rename unlink statvfs)
  target_link_options(notary_test PRIVATE LINKER:--wrap=${call})
endforeach()
