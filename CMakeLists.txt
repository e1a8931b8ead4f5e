cmake_minimum_required(VERSION 3.25)
project(ccr VERSION 0.1.0 LANGUAGES C CXX)

option(CCR_DEVELOPMENT "Build the tests, benchmarks and experiments" ${PROJECT_IS_TOP_LEVEL})
set(CCR_SANITIZE "" CACHE STRING "Sanitizers for everything but guests, as -fsanitize takes them")

include(cmake/Targets.cmake)
include(cmake/Dependencies.cmake)

ccr_add_subdirectories(src guests)
if(CCR_DEVELOPMENT)
  enable_testing()
  ccr_add_subdirectories(bench experiments tests)
endif()
