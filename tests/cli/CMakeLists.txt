set(cluster_sources commands_test.cpp)
file(GLOB sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${cluster_sources})

ccr_test(cli_test SOURCES ${sources} LINKS ccr_cli ccr_test_etcd)
# One cluster at a time: each has nine processes, and an etcd that waits for the same disk.
ccr_test(cli_cluster_test SOURCES ${cluster_sources} LINKS ccr_cli ccr_test_etcd PROPERTIES RESOURCE_LOCK cluster)
foreach(test cli_test cli_cluster_test)
  target_compile_definitions(${test} PRIVATE CCR_PROGRAM="$<TARGET_FILE:ccr>" CCR_GUEST="$<TARGET_FILE:ccr-matcher>")
  add_dependencies(${test} ccr ccr-matcher)
endforeach()
