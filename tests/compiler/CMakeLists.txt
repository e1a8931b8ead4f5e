# Tests in tests/ops build these in many ways. Here they are compiled so that they are linted with the rest.
add_library(torture_lint OBJECT self_check.cpp torture.cpp)
target_include_directories(torture_lint PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(torture_lint PRIVATE ccr_warnings)
