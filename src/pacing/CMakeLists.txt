file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_pacing SOURCES ${sources} LINKS ccr_base)
