file(GLOB sources CONFIGURE_DEPENDS *.cpp)
ccr_library(ccr_host SOURCES ${sources} LINKS ccr_archive ccr_copy ccr_metrics)
