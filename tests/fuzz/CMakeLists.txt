# Each *_fuzz.cpp is a libFuzzer target, built only by the fuzz preset. Its test runs it for a moment.
if(NOT CCR_SANITIZE MATCHES fuzzer)
  file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)
  add_library(fuzz_targets OBJECT ${sources})  # so that they are compiled and linted with the rest
  target_link_libraries(fuzz_targets PRIVATE ccr_host ccr_matcher)
  return()
endif()

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  ccr_program(${name} SOURCES ${source} LINKS ccr_host ccr_matcher -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
  add_test(NAME ${name} COMMAND ${name} -seed=1 -max_total_time=15 -max_len=20000)
endforeach()
