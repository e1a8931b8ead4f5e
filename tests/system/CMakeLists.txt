add_executable(ccr-chain-guest chain_guest.cpp)
target_link_libraries(ccr-chain-guest PRIVATE ccr::guest ccr_warnings)

add_executable(ccr-sparse-guest sparse_guest.cpp)
target_link_libraries(ccr-sparse-guest PRIVATE ccr::guest ccr_warnings)

foreach(padding 1 70000)
  add_executable(ccr-upgradable-guest-${padding} upgradable_guest.cpp)
  target_link_libraries(ccr-upgradable-guest-${padding} PRIVATE ccr::guest ccr_warnings)
  target_compile_definitions(ccr-upgradable-guest-${padding} PRIVATE PADDING=${padding})
endforeach()

add_executable(ccr-runaway-guest runaway_guest.c)
target_link_libraries(ccr-runaway-guest PRIVATE ccr::guest)

add_executable(ccr-journal-guest journal_guest.cpp)
target_link_libraries(ccr-journal-guest PRIVATE ccr::guest ccr::instrument ccr_warnings)
set_target_properties(ccr-journal-guest PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

set(echo_server ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ccr-echo-server)
add_custom_command(OUTPUT ${echo_server}
                   COMMAND ccr-cc -O1 ${CMAKE_CURRENT_SOURCE_DIR}/echo_server.c -o ${echo_server}
                   DEPENDS echo_server.c ccr-cc ccr_guest ccr_passes ccr_posix)
add_custom_target(link-ccr-echo-server ALL DEPENDS ${echo_server})
