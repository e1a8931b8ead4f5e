file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_witness SOURCES ${sources} LINKS ccr_image ccr_protocol ccr_codec ccr_base PkgConfig::uring)
