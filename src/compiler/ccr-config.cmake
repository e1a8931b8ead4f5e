# CMake's package. A guest links ccr::guest. It and its libraries link ccr::instrument, to be compiled as by
# ccr-cc and ccr-c++.
include(${CMAKE_CURRENT_LIST_DIR}/ccr-targets.cmake)
if(NOT TARGET ccr::instrument)
  include(${CMAKE_CURRENT_LIST_DIR}/instrument.cmake)
  add_library(ccr::instrument INTERFACE IMPORTED)
  get_filename_component(ccr_passes ${CMAKE_CURRENT_LIST_DIR}/../../ccr ABSOLUTE)
  ccr_define_instrument(ccr::instrument ${ccr_passes})
endif()
