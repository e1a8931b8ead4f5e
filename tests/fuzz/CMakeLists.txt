# Each NAME_fuzz.cpp is a libFuzzer target, built only by the fuzz preset. Its test tries a fixed number of inputs,
# which takes some ten seconds, so that a busy machine tries the same ones.
set(names_and_runs archive:15000 delta:35000 estate:100000 fix:20000 frame:250000 json:30000 kv:35000
                   message:200000 notary:75000 packet:20000 program:90000 proxy:1400000 record:175000
                   resync:160000 stopgap:450000 text:35000 witness:15000)
list(TRANSFORM names_and_runs REPLACE ":.*" _fuzz OUTPUT_VARIABLE fuzzers)
list(TRANSFORM names_and_runs REPLACE ".*:" "" OUTPUT_VARIABLE run_counts)
set(subjects ccr_archive ccr_channel ccr_gateway ccr_kv ccr_matcher ccr_notary ccr_peers ccr_resync ccr_witness
             ccr_edge tcp_stand_in)

if(NOT CCR_SANITIZE MATCHES fuzzer)
  list(TRANSFORM fuzzers APPEND .cpp)
  add_library(fuzz_targets OBJECT ${fuzzers})  # so that they are compiled and linted with the rest
  target_link_libraries(fuzz_targets PRIVATE ${subjects})
  return()
endif()

# This preset links no guest, so their libraries can take the sanitizers and report their coverage.
target_link_libraries(ccr_fix PRIVATE ccr_options)
target_link_libraries(ccr_kv PRIVATE ccr_options)
target_link_libraries(ccr_matcher PRIVATE ccr_options)

foreach(name runs IN ZIP_LISTS fuzzers run_counts)
  ccr_program(${name} SOURCES ${name}.cpp LINKS ${subjects} -fsanitize=fuzzer)
  add_test(NAME ${name} COMMAND ${name} -seed=1 -runs=${runs} -max_len=20000 -len_control=0)
endforeach()
add_custom_target(fuzzers DEPENDS ${fuzzers})
