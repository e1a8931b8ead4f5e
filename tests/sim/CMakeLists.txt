file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(main|_test)\\.cpp$")
add_library(ccr_simulator OBJECT ${sources} ${PROJECT_SOURCE_DIR}/src/cli/recovery.cpp
            ${PROJECT_SOURCE_DIR}/src/cli/evidence.cpp ${PROJECT_SOURCE_DIR}/src/cli/best_copy.cpp
            ${PROJECT_SOURCE_DIR}/src/cli/fence.cpp
            ${PROJECT_SOURCE_DIR}/src/copy/shared_link.cpp)
target_link_libraries(ccr_simulator PUBLIC ccr_options ccr_protocol tcp_stand_in)

ccr_program(ccr-sim SOURCES main.cpp LINKS ccr_simulator CLI11::CLI11)
file(GLOB scenarios CONFIGURE_DEPENDS *_test.cpp)
ccr_program(scenario_test SOURCES ${scenarios} LINKS ccr_simulator GTest::gtest_main GTest::gmock)
# In one piece they take many minutes under a sanitizer. They have one thread, so more seeds would show
# ThreadSanitizer nothing more.
foreach(shard RANGE 15)
  set(environment GTEST_TOTAL_SHARDS=16 GTEST_SHARD_INDEX=${shard})
  if(CCR_SANITIZE STREQUAL thread)
    list(APPEND environment CCR_SCENARIO_SEEDS=1)
  endif()
  add_test(NAME scenario_test_${shard} COMMAND scenario_test)
  set_tests_properties(scenario_test_${shard} PROPERTIES ENVIRONMENT "${environment}" COST 100)
endforeach()
if(CCR_SANITIZE)
  add_test(NAME simulation COMMAND ccr-sim --seeds 0:410 --jobs 2)
  add_test(NAME simulation_by_address COMMAND ccr-sim --address --seeds 0:40 --jobs 2)
else()
  add_test(NAME simulation COMMAND ccr-sim --seeds 0:5500 --jobs 4)
  add_test(NAME simulation_by_address COMMAND ccr-sim --address --seeds 0:600 --jobs 4)
endif()
set_tests_properties(simulation PROPERTIES COST 200)  # the longest starts first
