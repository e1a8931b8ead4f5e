# The runtime that guests link, as ccr::guest. It takes no sanitizer, and no library but the diff.
add_library(ccr_guest STATIC bulk_stores.cpp crash_stack.cpp errands.cpp files.cpp state_stream.cpp line_miss.cpp
                             checkpointer.cpp connection_set.cpp heap.cpp image.cpp malloc.cpp own_stacks.cpp page_checks.cpp
                             page_heap.cpp peers.cpp roots.cpp runtime.cpp sandbox.cpp signal_return.cpp startup.cpp store_decoder.cpp system.cpp
                             main.cpp strings.cpp tracker.cpp extended.cpp outbound.cpp publish.cpp
                             ../codec/diff.cpp ../codec/lines.cpp ../codec/patch.cpp)
add_library(ccr::guest ALIAS ccr_guest)
set_target_properties(ccr_guest PROPERTIES OUTPUT_NAME ccr-guest EXPORT_NAME guest)
# By which ccr::instrument tells a guest from another program.
set_target_properties(ccr_guest PROPERTIES COMPATIBLE_INTERFACE_BOOL CCR_GUEST INTERFACE_CCR_GUEST ON)
target_link_libraries(ccr_guest PRIVATE $<BUILD_INTERFACE:ccr_warnings> INTERFACE -lccr-guest-needs)
target_link_directories(ccr_guest INTERFACE $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/lib> $<INSTALL_INTERFACE:lib>)
target_include_directories(ccr_guest PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                            $<INSTALL_INTERFACE:include>)
# Some of it runs before there is a thread block to hold a canary, and no build type should slow its stores.
target_compile_options(ccr_guest PRIVATE -O2 -fno-exceptions -fno-stack-protector -fno-lto
                       "SHELL:-include ccr/uninstrumented.h" "SHELL:-include guest/bulk_stores.h")
set_source_files_properties(line_miss.cpp PROPERTIES COMPILE_OPTIONS "-mno-mmx;-mno-sse")

# startup.cpp says why these are wrapped. `-u malloc` finds a library's allocator that only libc calls.
set(link_options -static -fuse-ld=bfd -Wl,-z,relro,-z,now,--eh-frame-hdr,-u,malloc
    -Wl,--wrap=memcpy,--wrap=memmove,--wrap=memset,-u,__ccr_memmove
    -Wl,--wrap=__libc_start_main,--wrap=_dl_early_allocate,--wrap=exit,--wrap=__assert_fail
    -Wl,--wrap=__assert_fail_base,--wrap=__fortify_fail,--wrap=__libc_fatal)
target_link_options(ccr_guest INTERFACE ${link_options}
                    $<BUILD_INTERFACE:-T${CMAKE_CURRENT_SOURCE_DIR}/ccr-guest.ld>
                    $<INSTALL_INTERFACE:-T$<INSTALL_PREFIX>/lib/ccr-guest.ld>)
set_target_properties(ccr_guest PROPERTIES
                      INTERFACE_LINK_DEPENDS $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/ccr-guest.ld>)

list(JOIN link_options " " link_line)
# For ccr-cc, which finds the runtime in the build tree where it does in an install.
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/lib/ccr/ccr-guest.flags CONTENT "${link_line}\n")
configure_file(ccr-guest.ld ${PROJECT_BINARY_DIR}/lib/ccr-guest.ld COPYONLY)
set_target_properties(ccr_guest PROPERTIES ARCHIVE_OUTPUT_DIRECTORY $<1:${PROJECT_BINARY_DIR}/lib>)
configure_file(ccr-guest.pc.in ccr-guest.pc @ONLY)
include(CMakePackageConfigHelpers)
write_basic_package_version_file(${CMAKE_CURRENT_BINARY_DIR}/ccr-config-version.cmake
                                 COMPATIBILITY SameMajorVersion)

install(TARGETS ccr_guest EXPORT ccr ARCHIVE DESTINATION lib)
configure_file(needs.ld ${PROJECT_BINARY_DIR}/lib/libccr-guest-needs.a COPYONLY)
install(FILES ccr-guest.ld ${PROJECT_BINARY_DIR}/lib/libccr-guest-needs.a DESTINATION lib)
install(FILES ${PROJECT_BINARY_DIR}/lib/ccr/ccr-guest.flags DESTINATION lib/ccr)
install(EXPORT ccr NAMESPACE ccr:: FILE ccr-targets.cmake DESTINATION lib/cmake/ccr)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ccr-config-version.cmake DESTINATION lib/cmake/ccr)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ccr-guest.pc DESTINATION lib/pkgconfig)
install(FILES ${PROJECT_SOURCE_DIR}/include/ccr/guest.h DESTINATION include/ccr)
