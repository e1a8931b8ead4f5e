add_executable(ccr-tally-guest tally_guest.c)
target_link_libraries(ccr-tally-guest PRIVATE ccr::guest)
