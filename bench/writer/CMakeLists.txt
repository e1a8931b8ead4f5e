find_library(CCR_STATIC_SQLITE libsqlite3.a REQUIRED)

add_library(ccr_writer OBJECT content.cpp server.cpp)
target_link_libraries(ccr_writer PUBLIC ccr::guest ccr_warnings CLI11::CLI11)

add_executable(ccr-writer synthetic.cpp)
target_link_libraries(ccr-writer PRIVATE ccr_writer)

add_executable(ccr-writer-sqlite sqlite.cpp)
target_link_libraries(ccr-writer-sqlite PRIVATE ccr_writer ${CCR_STATIC_SQLITE})

add_executable(ccr-writer-containers containers.cpp)
target_link_libraries(ccr-writer-containers PRIVATE ccr_writer ccr::instrument)

# bench/library-cost builds its own programs. This is here to be linted.
add_library(ccr_unreplicated OBJECT unreplicated.cpp)
target_include_directories(ccr_unreplicated PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(ccr_unreplicated PRIVATE ccr_warnings)
