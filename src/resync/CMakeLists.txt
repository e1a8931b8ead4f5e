file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_resync SOURCES ${sources} LINKS ccr_image ccr_net)
