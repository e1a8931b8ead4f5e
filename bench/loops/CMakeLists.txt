foreach(name ccr-loops-guest ccr-loops-guest-opted-out)
  add_executable(${name} guest.cpp)
  target_link_libraries(${name} PRIVATE ccr::guest ccr::instrument ccr_warnings)
endforeach()
target_compile_options(ccr-loops-guest-opted-out PRIVATE "SHELL:-include ccr/uninstrumented.h")

ccr_program(ccr-loops-bench SOURCES main.cpp LINKS ccr_test_host)
add_dependencies(ccr-loops-bench ccr-loops-guest ccr-loops-guest-opted-out)
