# tests/ops/test_compilers.py builds this in many ways. Here it is compiled so that it is linted with the rest.
add_library(torture_lint OBJECT torture.cpp)
target_include_directories(torture_lint PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(torture_lint PRIVATE ccr_warnings)
