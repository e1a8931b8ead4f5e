file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(main|_test)\\.cpp$")
add_library(ccr_simulator OBJECT ${sources}
            ${PROJECT_SOURCE_DIR}/src/copy/shared_link.cpp)
target_link_libraries(ccr_simulator PUBLIC ccr_options ccr_protocol ccr_witness tcp_stand_in)

ccr_program(ccr-sim SOURCES main.cpp LINKS ccr_simulator CLI11::CLI11)
file(GLOB scenarios CONFIGURE_DEPENDS *_test.cpp)
ccr_program(scenario_test SOURCES ${scenarios} LINKS ccr_simulator GTest::gtest_main GTest::gmock)
# In one piece they take many minutes under a sanitizer. They have one thread, so more seeds would show
# ThreadSanitizer nothing more.
foreach(shard RANGE 31)
  set(environment GTEST_TOTAL_SHARDS=32 GTEST_SHARD_INDEX=${shard})
  if(CCR_SANITIZE STREQUAL thread)
    list(APPEND environment CCR_SCENARIO_SEEDS=1)
  endif()
  add_test(NAME scenario_test_${shard} COMMAND scenario_test)
  set_tests_properties(scenario_test_${shard} PROPERTIES ENVIRONMENT "${environment}" COST 100)
endforeach()
if(CCR_SANITIZE)
  foreach(first RANGE 0 409 82)
    math(EXPR end "${first} + 82")
    add_test(NAME simulation_${first} COMMAND ccr-sim --seeds ${first}:${end} --jobs 2)
    set_tests_properties(simulation_${first} PROPERTIES COST 200)  # the longest start first
  endforeach()
  add_test(NAME simulation_by_address COMMAND ccr-sim --address --seeds 0:40 --jobs 2)
else()
  add_test(NAME simulation COMMAND ccr-sim --seeds 0:5500 --jobs 4)
  add_test(NAME simulation_by_address COMMAND ccr-sim --address --seeds 0:600 --jobs 4)
  set_tests_properties(simulation PROPERTIES COST 200)  # the longest starts first
endif()
