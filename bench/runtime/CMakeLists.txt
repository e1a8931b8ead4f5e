add_executable(ccr-runtime-bench-guest guest.cpp)
target_link_libraries(ccr-runtime-bench-guest PRIVATE ccr::guest ccr_warnings)

ccr_program(ccr-runtime-bench SOURCES main.cpp LINKS ccr_channel CLI11::CLI11)
add_dependencies(ccr-runtime-bench ccr-runtime-bench-guest)
