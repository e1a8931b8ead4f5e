file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_test(cli_test SOURCES ${sources} LINKS ccr_test_etcd)
target_compile_definitions(cli_test PRIVATE CCR_PROGRAM="$<TARGET_FILE:ccr>" CCR_GUEST="$<TARGET_FILE:ccr-matcher>")
add_dependencies(cli_test ccr ccr-matcher)
