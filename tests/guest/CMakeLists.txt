add_executable(ccr-probe-guest probe_guest.cpp)
add_executable(ccr-ordinary-guest ordinary_guest.cpp)
target_link_libraries(ccr-probe-guest PRIVATE ccr::guest ccr_warnings)
target_link_options(ccr-probe-guest PRIVATE -Wl,--wrap=__clock_gettime)
target_link_libraries(ccr-ordinary-guest PRIVATE ccr::guest ccr_warnings sqlite3)

add_executable(ccr-probe-guest-instrumented probe_guest.cpp)
target_link_libraries(ccr-probe-guest-instrumented PRIVATE ccr::guest ccr::instrument)
target_link_options(ccr-probe-guest-instrumented PRIVATE -Wl,--wrap=__clock_gettime)
set_target_properties(ccr-probe-guest-instrumented PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

add_executable(ccr-odd-guest odd_guest.cpp)
target_link_libraries(ccr-odd-guest PRIVATE ccr::guest ccr_warnings)
set(odd_flags -O2 -mcmodel=medium -fstack-protector-strong $<$<CXX_COMPILER_ID:GNU>:-flto>)
target_compile_options(ccr-odd-guest PRIVATE ${odd_flags} -U_FORTIFY_SOURCE -D_FORTIFY_SOURCE=2)
target_link_options(ccr-odd-guest PRIVATE ${odd_flags})

add_executable(ccr-diary-guest diary_guest.c)
target_link_libraries(ccr-diary-guest PRIVATE ccr::guest)

add_executable(ccr-relay-guest relay_guest.c)
target_link_libraries(ccr-relay-guest PRIVATE ccr::guest)

ccr_library(ccr_test_host SOURCES test_host.cpp LINKS ccr_channel ccr_codec)
target_compile_definitions(ccr_test_host PRIVATE CCR_PROGRAMS="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")

file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
if(CCR_SANITIZE) # a sanitizer needs every signal handler to return
  list(FILTER sources EXCLUDE REGEX single_step_test)
endif()
set(runtime ${PROJECT_SOURCE_DIR}/src/guest)
ccr_test(guest_test SOURCES ${sources} ${runtime}/signal_return.cpp ${runtime}/store_decoder.cpp
         LINKS ccr_test_host)
add_dependencies(guest_test ccr-probe-guest ccr-probe-guest-instrumented ccr-ordinary-guest ccr-odd-guest
                 ccr-diary-guest ccr-relay-guest)
target_compile_definitions(guest_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")

foreach(deed opens maps)
  string(TOUPPER ${deed} macro)
  add_executable(ccr-early-guest-${deed} early_guest.c)
  target_compile_definitions(ccr-early-guest-${deed} PRIVATE ${macro})
  target_link_libraries(ccr-early-guest-${deed} PRIVATE ccr::guest)
  add_dependencies(guest_test ccr-early-guest-${deed})
endforeach()
