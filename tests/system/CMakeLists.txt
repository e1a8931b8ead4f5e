add_executable(ccr-chain-guest chain_guest.cpp)
target_link_libraries(ccr-chain-guest PRIVATE ccr::guest ccr_warnings)
