find_program(CCR_BPF_COMPILER NAMES clang-19 clang REQUIRED)
set(filter ${CMAKE_CURRENT_BINARY_DIR}/filter.bpf.o)
add_custom_command(
  OUTPUT ${filter}
  COMMAND ${CCR_BPF_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -Werror -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.
          -fdebug-compilation-dir=. -I${PROJECT_SOURCE_DIR}/src -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
          -c ${CMAKE_CURRENT_SOURCE_DIR}/filter.bpf.c -o ${filter}
  COMMAND ${CMAKE_COMMAND} -DINPUT=${filter} -DOUTPUT=${filter}.inc -P ${CMAKE_CURRENT_SOURCE_DIR}/embed.cmake
  BYPRODUCTS ${filter}.inc
  DEPENDS filter.bpf.c checksums.bpf.h filter_layout.h headers.bpf.h kept_segments.bpf.h embed.cmake
          ${PROJECT_SOURCE_DIR}/src/protocol/tcp/gate.h ${PROJECT_SOURCE_DIR}/src/protocol/tcp/cookie.h)
add_custom_target(ccr_edge_filter DEPENDS ${filter})

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_edge SOURCES ${sources} LINKS ccr_net ccr_protocol PkgConfig::bpf)
add_dependencies(ccr_edge ccr_edge_filter)
target_include_directories(ccr_edge SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
