add_executable(ccr-hoard-guest hoard_guest.cpp)
target_link_libraries(ccr-hoard-guest PRIVATE ccr::guest ccr_warnings)
