# Each NAME_fuzz.cpp is a libFuzzer target, built only by the fuzz preset. Its test runs it for a moment.
set(fuzzers archive_fuzz delta_fuzz estate_fuzz fix_fuzz frame_fuzz json_fuzz kv_fuzz message_fuzz notary_fuzz
            packet_fuzz program_fuzz proxy_fuzz record_fuzz resync_fuzz stopgap_fuzz text_fuzz witness_fuzz)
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

foreach(name ${fuzzers})
  ccr_program(${name} SOURCES ${name}.cpp LINKS ${subjects} -fsanitize=fuzzer)
  add_test(NAME ${name} COMMAND ${name} -seed=1 -max_total_time=12 -max_len=20000 -len_control=0)
endforeach()
add_custom_target(fuzzers DEPENDS ${fuzzers})
