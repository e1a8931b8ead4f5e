# One guest, with the replacements and with the real libraries.
foreach(name ccr-library-guest ccr-library-oracle)
  add_executable(${name} guest.cpp c_cases.cpp cxx_cases.cpp)
  target_link_libraries(${name} PRIVATE ccr::guest ccr_warnings)
  # These leave the most to the prebuilt library.
  target_compile_options(${name} PRIVATE -O0 -g0)
  set_target_properties(${name} PROPERTIES CXX_STANDARD 17)
endforeach()
target_link_libraries(ccr-library-guest PRIVATE ccr::instrument)
set_target_properties(ccr-library-guest PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
set_source_files_properties(c_cases.cpp PROPERTIES COMPILE_OPTIONS -fno-builtin)

ccr_test(library_test SOURCES library_test.cpp LINKS ccr_test_host)
add_dependencies(library_test ccr-library-guest ccr-library-oracle)
