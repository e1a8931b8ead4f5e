# QuickFIX's headers use exception specifications that C++17 removed.
add_executable(quickfix-trader trader.cpp)
set_target_properties(quickfix-trader PROPERTIES CXX_STANDARD 14)
target_compile_options(quickfix-trader PRIVATE -Wno-deprecated)
pkg_check_modules(quickfix REQUIRED IMPORTED_TARGET quickfix)
target_link_libraries(quickfix-trader PRIVATE ccr_warnings PkgConfig::quickfix Threads::Threads)
