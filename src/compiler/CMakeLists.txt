# The passes that instrument a guest's stores, ccr-cc and ccr-c++, and ccr::instrument. The passes run inside
# compilers, so they take no sanitizer. The build tree has them where an install does.
set(passes ${PROJECT_BINARY_DIR}/lib/ccr)
add_custom_target(ccr_passes)

function(ccr_pass name source headers)
  add_library(${name} MODULE ${source})
  set_target_properties(${name} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY $<1:${passes}>)
  target_include_directories(${name} SYSTEM PRIVATE ${headers})
  target_compile_options(${name} PRIVATE -fno-rtti -g0)
  target_link_libraries(${name} PRIVATE ccr_warnings)
  add_dependencies(ccr_passes ${name})
  install(TARGETS ${name} DESTINATION lib/ccr)
endfunction()

find_path(CCR_GCC_HEADERS gcc-plugin.h PATHS /usr/lib/gcc/x86_64-linux-gnu/12/plugin/include NO_DEFAULT_PATH)
find_path(CCR_LLVM_HEADERS llvm/Passes/PassPlugin.h PATHS /usr/lib/llvm-19/include NO_DEFAULT_PATH)
if(CCR_GCC_HEADERS)
  ccr_pass(ccr_gcc12 gcc/pass.cpp ${CCR_GCC_HEADERS})
elseif(CCR_HOST)
  message(FATAL_ERROR "Install gcc-12-plugin-dev: scripts/install-dependencies does")
endif()
if(CCR_LLVM_HEADERS)
  ccr_pass(ccr_clang19 clang/pass.cpp ${CCR_LLVM_HEADERS})
endif()

add_library(ccr_driver STATIC driver/binding_check.cpp driver/caught_calls.cpp driver/command_line.cpp
                              driver/dynamic_program.cpp driver/exports.cpp driver/guest_link.cpp
                              driver/private_names.cpp driver/process.cpp driver/program_link.cpp
                              driver/shared_libraries.cpp driver/static_link.cpp driver/symbols.cpp
                              driver/toolchain.cpp)
target_link_libraries(ccr_driver PUBLIC ccr_warnings)
function(ccr_driver name language)
  add_executable(${name} driver/main.cpp)
  target_compile_definitions(${name} PRIVATE CCR_LANGUAGE=${language})
  target_link_libraries(${name} PRIVATE ccr_driver)
  add_dependencies(ccr_passes ${name})
  install(TARGETS ${name} DESTINATION bin)
endfunction()
ccr_driver(ccr-cc kC)
ccr_driver(ccr-c++ kCxx)

# Ninja waits for a custom target before it compiles, but not for a library.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  set(own_pass ccr_gcc12)
else()
  set(own_pass ccr_clang19)
endif()
add_custom_target(ccr_own_pass)
if(TARGET ${own_pass})
  add_dependencies(ccr_own_pass ${own_pass})
endif()
add_library(ccr_instrument INTERFACE)
add_library(ccr::instrument ALIAS ccr_instrument)
add_dependencies(ccr_instrument ccr_own_pass)
include(instrument.cmake)
ccr_define_instrument(ccr_instrument ${passes})

# So that what was compiled with an older pass is compiled again.
foreach(source check.h clang/pass.cpp gcc/pass.cpp)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(MD5 ${CMAKE_CURRENT_SOURCE_DIR}/${source} source_hash)
  string(MD5 pass_hash "${pass_hash}${source_hash}")
endforeach()
target_compile_definitions(ccr_instrument INTERFACE CCR_PASS_HASH=${pass_hash})

install(FILES ccr-config.cmake instrument.cmake DESTINATION lib/cmake/ccr)
install(FILES ${PROJECT_SOURCE_DIR}/include/ccr/uninstrumented.h DESTINATION include/ccr)
install(FILES gcc/README.md DESTINATION share/doc/ccr RENAME gcc-pass.md)
