add_executable(ccr-tally-guest tally_guest.c)
target_link_libraries(ccr-tally-guest PRIVATE ccr::guest)
add_executable(ccr-sessions-guest sessions_guest.c)
target_link_libraries(ccr-sessions-guest PRIVATE ccr::guest)
