find_library(CCR_STATIC_SQLITE libsqlite3.a REQUIRED)

add_library(ccr_writer OBJECT content.cpp server.cpp)
target_link_libraries(ccr_writer PUBLIC ccr::guest ccr_warnings CLI11::CLI11)

add_executable(ccr-writer synthetic.cpp)
target_link_libraries(ccr-writer PRIVATE ccr_writer)

add_executable(ccr-writer-sqlite sqlite.cpp)
target_link_libraries(ccr-writer-sqlite PRIVATE ccr_writer ${CCR_STATIC_SQLITE})
