ccr_library(tcp_stand_in SOURCES model_host.cpp model_kernel.cpp model_tcp.cpp observer.cpp stand_in.cpp
            LINKS ccr_protocol)
file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
ccr_test(tcp_test SOURCES ${tests} world.cpp LINKS tcp_stand_in)
target_compile_definitions(tcp_test PRIVATE CCR_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")
