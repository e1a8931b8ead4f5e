cmake_minimum_required(VERSION 3.25)
project(tutorial LANGUAGES C CXX)

include(FetchContent)
FetchContent_Declare(ccr GIT_REPOSITORY ${CCR_URL} GIT_TAG ${CCR_COMMIT})
FetchContent_MakeAvailable(ccr)

add_executable(tickets ../tickets.c)
target_link_libraries(tickets PRIVATE ccr::guest ccr::instrument)
add_executable(tally ../tally.cpp)
target_link_libraries(tally PRIVATE ccr::guest ccr::instrument)
